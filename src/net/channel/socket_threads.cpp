#include "net/channel/socket_threads.hpp"

#include <pthread.h>

#include <asio/post.hpp>

#include "net/channel/channel.hpp"
#include "net/channel/thread_start.hpp"

namespace spray::cluster {

EventThread::EventThread(asio::io_context& context, const std::string& name,
                         ErrorHandler handle_error)
    : context_(context),
      work_guard_(context.get_executor()),
      thread_(start_thread<std::thread>(name, [&context, handle_error = std::move(handle_error)] {
        while (!context.stopped()) {
          try {
            context.run();
          } catch (const std::exception& error) {
            handle_error(error);
          }
        }
      })) {}

double EventThread::get_cpu_seconds() {
  clockid_t clock = 0;
  pthread_getcpuclockid(thread_.native_handle(), &clock);
  return read_clock_seconds(clock);
}

void EventThread::stop_thread() {
  if (thread_.joinable()) {
    try {
      asio::post(context_, [this] { context_.stop(); });
    } catch (const std::bad_alloc&) {
      context_.stop();
    }
    thread_.join();
  }
}

asio::io_context* SocketThreads::acquire_context() {
  const std::lock_guard lock(mutex_);
  if (entries_.size() < max_count_) {
    try {
      entries_.emplace_back(handle_error_);
    } catch (const std::system_error&) {
      max_count_ = static_cast<std::uint32_t>(entries_.size());
    }
  }
  return entries_.empty() ? nullptr : &entries_[acquired_count_++ % entries_.size()].context;
}

double SocketThreads::get_cpu_seconds() {
  const std::lock_guard lock(mutex_);
  double seconds = 0.0;
  for (Entry& entry : entries_) {
    seconds += entry.thread.get_cpu_seconds();
  }
  return seconds;
}

void SocketThreads::stop_threads() {
  const std::lock_guard lock(mutex_);
  for (Entry& entry : entries_) {
    entry.thread.stop_thread();
  }
}

}  // namespace spray::cluster
