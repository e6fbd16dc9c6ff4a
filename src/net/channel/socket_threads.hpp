#pragma once

#include <asio/executor_work_guard.hpp>
#include <asio/io_context.hpp>
#include <cstdint>
#include <deque>
#include <functional>
#include <mutex>
#include <thread>

namespace spray::cluster {

// Runs the handlers of one io_context until it is stopped.
class EventThread {
 public:
  // Receives an exception that has left a handler, on that thread.
  using ErrorHandler = std::function<void(const std::exception& error)>;

  // Throws ThreadStartError, whose message has `name`.
  EventThread(asio::io_context& context, const std::string& name, ErrorHandler handle_error);
  EventThread(const EventThread&) = delete;
  EventThread& operator=(const EventThread&) = delete;
  ~EventThread() { stop_thread(); }

  // User and system time. The thread must not be stopped.
  [[nodiscard]] double get_cpu_seconds();
  // Returns once the tasks that were posted before have run.
  void stop_thread();

 private:
  asio::io_context& context_;
  asio::executor_work_guard<asio::io_context::executor_type> work_guard_;
  std::thread thread_;
};

// The threads that take over the sockets and the authentication of bulk channels. Each starts when
// a channel first needs it.
class SocketThreads {
 public:
  SocketThreads(std::uint32_t max_count, EventThread::ErrorHandler handle_error)
      : max_count_(max_count), handle_error_(std::move(handle_error)) {}

  // Each thread's in turn. Returns null if there is no thread, and none can be started.
  asio::io_context* acquire_context();

  [[nodiscard]] double get_cpu_seconds();
  void stop_threads();

 private:
  struct Entry {
    explicit Entry(const EventThread::ErrorHandler& handle_error)
        : thread(context, "a socket thread", handle_error) {}

    asio::io_context context{1};
    EventThread thread;
  };

  std::mutex mutex_;
  std::uint32_t max_count_;
  EventThread::ErrorHandler handle_error_;
  std::deque<Entry> entries_;
  std::size_t acquired_count_ = 0;
};

}  // namespace spray::cluster
