#pragma once

#include <span>
#include <string>

#include "cluster/protocol/control_messages.hpp"

namespace spray::cluster {

// Is told of each change that an EpochDriver makes to the run's directory.
class RecordListener {
 public:
  virtual ~RecordListener() = default;

  // Before the step is committed.
  virtual void handle_step(std::span<const StepFinished> reports) = 0;
  // After the checkpoint is committed, and before the images of earlier ones are removed.
  virtual void handle_checkpoint() = 0;

  // False while check_injection cannot tell yet.
  [[nodiscard]] virtual bool can_check_injection() const = 0;
  // Why a fault could not be confirmed now; empty if it could.
  [[nodiscard]] virtual std::string check_injection() const = 0;
  // After the faults are committed. Sends `text` to `client` once they are durable elsewhere too.
  virtual void confirm_faults(ChannelPointer client, std::string text) = 0;
};

}  // namespace spray::cluster
