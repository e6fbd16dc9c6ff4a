#pragma once

#include <vector>

#include "cluster/coordinator/membership.hpp"
#include "cluster/coordinator/run_directory.hpp"

namespace spray::cluster {

// Records checkpoints, and decides which earlier ones keep their images: an incomplete one, and
// the last one with two copies while the recorded one has an image with a single copy.
class CheckpointRetention {
 public:
  CheckpointRetention(RunDirectory& directory, Membership& membership)
      : directory_(directory), membership_(membership) {}

  // `checkpoint` has the highest sequence so far, and the membership has its images. Returns the
  // orders that remove the images of the checkpoints that are not kept.
  std::vector<RemoveImages> add_checkpoint(const Checkpoint& checkpoint);

  // A checkpoint ahead of the recorded one, with images that only lost workers hold. They may
  // return, so its other images stay until the run has overtaken it. Sequence 0: there is none.
  [[nodiscard]] const Checkpoint& get_incomplete_checkpoint() const {
    return incomplete_checkpoint_;
  }
  void commit_incomplete_checkpoint();
  void drop_incomplete_checkpoint() { incomplete_checkpoint_ = {}; }

 private:
  void commit_checkpoint(const Checkpoint& checkpoint);
  [[nodiscard]] bool has_two_copies(const Checkpoint& checkpoint) const;

  RunDirectory& directory_;
  Membership& membership_;
  Checkpoint incomplete_checkpoint_;
};

}  // namespace spray::cluster
