#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <optional>
#include <vector>

#include "kernel/execution_observer.h"
#include "replication/log_writer.h"
#include "twin/history_journal.h"
#include "twin/problem_recorder.h"

namespace twinwarp {

// Turns the final history of a primary's LPs into spans, and writes them, for
// consecutive bulk steps. See journal/bulk-catch-up.md.
class BulkRecorder final : public ExecutionObserver {
 public:
  // `start` is the engine's snapshot at the beginning of the first step.
  BulkRecorder(const NodeContext& context, const std::vector<LpIndex>& lps,
               ProblemRecorder& problems, Snapshot start);

  // Requires: a segment of each LP ends in the step.
  void add_step(Time begin_time, Time end_time);
  // Divides the last step at `time`. Requires: a segment of each LP ends in the
  // unpacked history of each part.
  void split_step(Time time);

  void add_state(const Transmission& event, std::uint32_t index,
                 std::size_t size, std::span<const ChangedWord> words) override;
  void remove_state(const TransmissionId& id, std::uint32_t index) override;
  void add_event(const Transmission& event, std::uint32_t index) override;
  void remove_event(const TransmissionId& id, std::uint32_t index) override;

  // Call when readings of lps[lp_position] enter the engine.
  void count_readings(std::size_t lp_position, std::size_t count) {
    lps_[lp_position].reading_count += count;
  }

  // Packs the final history of one LP. Returns false if none is due.
  bool pack_next_lp(Time final_time);
  // Writes finished spans, as far as the earlier ones are durable.
  void write_spans(LogWriter& writer);
  // The end of the first step that is not durable on all replicas.
  std::optional<Time> get_unwritten_time() const;

  // What the advance of GVT and the writes will free.
  std::size_t get_buffered_bytes() const;
  std::size_t get_memory_bytes() const;

 private:
  struct Lp {
    LpIndex index = 0;
    HistoryPacker packer;
    // History is packed through this time.
    Time time = 0;
    // The first end of a step after `time`.
    Time step_end_time = kMaxTime;
    // About those of the current span.
    std::size_t reading_count = 0;
    // The last of the step, which awaits its remainder.
    pb::Span span;
  };
  struct ObjectLocation {
    // In lps_.
    std::uint32_t lp_position = 0;
    std::uint32_t position = 0;
  };
  struct Step {
    Time begin_time = 0;
    Time end_time = 0;
    std::size_t unfinished_lp_count = 0;
    std::deque<pb::Span> unwritten_spans;
  };

  // Returns the last end of a segment at or before `time`.
  Time find_last_boundary(const Lp& lp, Time time) const;
  std::deque<Step>::iterator find_step(Time time);
  static bool is_span_full(const Lp& lp);
  void finish_span(Lp& lp, Time end_time);
  void finish_step(Lp& lp);
  void enqueue_span(Lp& lp);

  const NodeContext& context_;
  ProblemRecorder& problems_;
  std::vector<Lp> lps_;
  // Apart from lps_, so that they stay in the cache.
  std::vector<HistoryJournal> journals_;
  std::vector<ObjectLocation> locations_;
  // Those whose last batch has yet to be written.
  std::deque<Step> steps_;
  // The end times and batch counts of the written steps that are not durable.
  std::deque<std::pair<Time, std::uint64_t>> written_steps_;
  std::size_t unwritten_bytes_ = 0;
  std::size_t next_position_ = 0;
};

}  // namespace twinwarp
