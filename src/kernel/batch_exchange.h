#pragma once

#include <cstddef>
#include <cstdint>
#include <cstring>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "absl/functional/function_ref.h"
#include "base/check.h"
#include "base/record_codec.h"
#include "kernel/gvt.h"
#include "kernel/time_warp_engine.h"
#include "kernel/transmission.h"

namespace twinwarp {

// The messages of a received batch, as unaligned arrays.
struct BatchContents {
  template <typename Message, typename Visitor>
  static void visit_messages(std::string_view bytes, Visitor visit) {
    while (!bytes.empty()) visit(consume_record<Message>(bytes));
  }

  std::string_view transmissions;
  std::string_view anti_messages;
};

Time get_earliest_send_time(std::string_view batch);

// Encodes one worker's messages into batches, and accounts for them in GVT.
//
// A batch carries the last wave for which its sender had reported. The report
// for wave w covers the batches of wave w - 1 by their earliest send time, and
// counts older ones as sent or received (Mattern, 1993). A batch is counted
// only once a wave's limit reaches its earliest send time, so speculative
// traffic beyond that limit never makes a wave fail.
class BatchExchange {
 public:
  void send_transmission(WorkerIndex worker, const Transmission& transmission) {
    append_message(transmission, find_outbox(worker), &Outbox::transmissions);
  }
  void send_anti_message(WorkerIndex worker, const AntiMessage& anti_message) {
    append_message(anti_message, find_outbox(worker), &Outbox::anti_messages);
  }

  // The batch passed to `send` is valid during that call.
  void flush_batches(
      absl::FunctionRef<void(WorkerIndex, std::string_view)> send);

  // Counts `batch` as received.
  BatchContents decode_batch(WorkerIndex sender, std::string_view batch);

  // Discards the unsent messages for these workers, and the counts of all
  // batches to and from them. Returns false if there was no message for any.
  bool forget_workers(WorkerPredicate is_forgotten);
  // The next report is for the wave after `wave`.
  void skip_waves(std::uint64_t wave) {
    TWINWARP_CHECK(wave >= wave_);
    wave_ = wave;
  }

  // `pending_time` is the time of the earliest local unprocessed event.
  GvtReport report_gvt(std::uint64_t wave, Time pending_time, Time limit);

  // Returns the earliest due time of the messages sent since the last call.
  // Replaces report_gvt.
  Time take_minimum_due_time() {
    uncounted_batches_.clear();
    return std::exchange(minimum_due_time_, kMaxTime);
  }

  std::size_t get_unsent_bytes() const { return unsent_bytes_; }

 private:
  struct Outbox {
    WorkerIndex worker = 0;
    std::string transmissions;
    std::string anti_messages;
    Time minimum_send_time = kMaxTime;
    bool has_sent_batch = false;
  };
  struct UncountedBatch {
    std::uint64_t wave = 0;
    Time minimum_send_time = 0;
    WorkerIndex peer = 0;
    // 1 if it was sent, and -1 if it was received.
    int balance = 0;
  };

  Outbox& find_outbox(WorkerIndex worker) {
    const auto [entry, is_new] =
        outbox_indexes_.try_emplace(worker, outboxes_.size());
    if (is_new) outboxes_.push_back({worker});
    return outboxes_[entry->second];
  }

  template <typename Message>
  void append_message(const Message& message, Outbox& outbox,
                      std::string Outbox::*bytes) {
    (outbox.*bytes)
        .append(reinterpret_cast<const char*>(&message), sizeof(message));
    unsent_bytes_ += sizeof(message);
    outbox.minimum_send_time =
        std::min(outbox.minimum_send_time, message.send_time);
    minimum_due_time_ = std::min(minimum_due_time_, message.time);
  }

  absl::flat_hash_map<WorkerIndex, std::size_t> outbox_indexes_;
  std::vector<Outbox> outboxes_;
  std::size_t unsent_bytes_ = 0;
  Time minimum_due_time_ = kMaxTime;

  std::uint64_t wave_ = 0;
  // Over the messages sent since the report for wave_.
  Time minimum_send_time_ = kMaxTime;
  // Batches sent minus batches received, except for uncounted_batches_.
  std::int64_t balance_ = 0;
  // The same for each peer.
  absl::flat_hash_map<WorkerIndex, std::int64_t> peer_balances_;
  std::vector<UncountedBatch> uncounted_batches_;
};

}  // namespace twinwarp
