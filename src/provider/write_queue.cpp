#include "provider/write_queue.hpp"

namespace spray::provider {
namespace {

bool is_injected(const WriteQueue::Entry& entry) {
  return entry.operation && entry.operation->is_injected;
}

bool is_rejected_rma_write(const WriteQueue::Entry& entry, spray_write_status status) {
  return (status == SPRAY_WRITE_INVALID_KEY || status == SPRAY_WRITE_OUT_OF_BOUNDS) &&
         entry.operation && (entry.operation->completion_flags & FI_RMA) != 0;
}

}  // namespace

void WriteQueue::post_entry(Entry entry) {
  if (failure_ != SPRAY_WRITE_OK) {
    if (entry.operation) {
      complete_operation(context_.transmit_completions, *entry.operation, failure_);
    }
    return;
  }
  append_entry(std::move(entry));
}

void WriteQueue::post_after_failure(const spray_write& write) {
  if (entries_.empty()) {
    context_.endpoint.reset_peer(peer_);
    append_entry({.write = write});
  }
}

void WriteQueue::append_entry(Entry entry) {
  entry.write.peer = peer_;
  if (!entry.staged_bytes.empty()) {
    entry.write.source = entry.staged_bytes.data();
    entry.write.size = entry.staged_bytes.size();
  }
  const Entry& stored_entry = entries_.emplace_back(std::move(entry));
  try {
    context_.endpoint.post_write(stored_entry.write);
  } catch (...) {
    entries_.pop_back();
    throw;
  }
  ++context_.write_count;
  context_.injected_write_count += is_injected(stored_entry) ? 1 : 0;
}

void WriteQueue::handle_completion(spray_write_status status) {
  if (status == SPRAY_WRITE_FLUSHED && failure_ == SPRAY_WRITE_OK) {
    ++flushed_count_;
  } else {
    if (status != SPRAY_WRITE_OK && !is_rejected_rma_write(entries_.at(flushed_count_), status)) {
      fail_queue(status);
    }
    finish_entry(entries_.front(), status == SPRAY_WRITE_FLUSHED ? failure_ : status);
    entries_.pop_front();
  }
  if (status != SPRAY_WRITE_OK && failure_ == SPRAY_WRITE_OK && flushed_count_ == entries_.size()) {
    context_.endpoint.reset_peer(peer_);
    for (const Entry& entry : entries_) {
      context_.endpoint.post_write(entry.write);
    }
    flushed_count_ = 0;
  }
}

void WriteQueue::fail_queue(spray_write_status status) {
  if (failure_ == SPRAY_WRITE_OK) {
    failure_ = status;
  }
  for (; flushed_count_ != 0; --flushed_count_) {
    finish_entry(entries_.front(), failure_);
    entries_.pop_front();
  }
}

void WriteQueue::finish_entry(const Entry& entry, spray_write_status status) {
  --context_.write_count;
  context_.injected_write_count -= is_injected(entry) ? 1 : 0;
  if (entry.operation) {
    complete_operation(context_.transmit_completions, *entry.operation, status);
  }
}

}  // namespace spray::provider
