#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "api/query/reading_export.h"

namespace twinwarp {

// Reads the committed readings of an interval in windows of bounded size. While
// the caller processes one window, the query for the next is in progress.
class ReadingWindows : public std::enable_shared_from_this<ReadingWindows> {
 public:
  static void register_function(ApiContext& context);
  // The memory that the caller must reserve.
  static std::size_t get_max_bytes(const ExportSelection& selection);

  ReadingWindows(ApiContext& context, const ExportSelection& selection,
                 Interval interval, std::shared_ptr<RequestControl> client);

  bool is_complete() const { return remaining_.from == remaining_.to; }
  // Returns the readings that match the selection's filter, in ReadingOrder.
  // After an error, the next call repeats the window. Requires: !is_complete().
  void read_window(Callback<std::vector<Reading>> done);

 private:
  struct Window;

  static Window merge_window(const HistoryResult& lps, Time end_time);

  Time get_window_end() const {
    return std::min(remaining_.to, remaining_.from + window_length_);
  }
  void query_lps(const std::vector<LpIndex>& lps);
  void accept_results(const std::vector<LpIndex>& lps, HistoryResult results);
  void finish_query(absl::Status status);
  // Does nothing until the query has ended and read_window has been called.
  void deliver_window();
  void advance_window(const Window& window);

  ApiContext& context_;
  const std::vector<LpIndex> lps_;
  const ReadingFilter filter_;
  const std::shared_ptr<RequestControl> client_;
  const Duration max_window_length_;
  // What has yet to be delivered.
  Interval remaining_;
  Duration window_length_;
  // Of the next window.
  bool has_query_ = false;
  std::optional<absl::Status> query_status_;
  HistoryResult results_;
  Callback<std::vector<Reading>> done_;
};

}  // namespace twinwarp
