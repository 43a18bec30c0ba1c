#include "sources/source_report_buffer.h"

#include "sources/source_table.h"

namespace twinwarp {

void SourceReportBuffer::publish_report(const std::string& source,
                                        const SourceReport& report) {
  // A repeat could reach a hold that starts after the clock is corrected.
  if (report.watermark &&
      !is_too_far_ahead(*report.watermark, clock_.get_time(),
                        context_.get_settings())) {
    if (Published& last = published_[source];
        report.watermark >= last.report.watermark ||
        report.source_version > last.report.source_version) {
      last = {{.watermark = report.watermark,
               .clock_time = report.clock_time,
               .is_duplicate = true,
               .source_version = report.source_version,
               .is_request_unfinished = report.is_request_unfinished,
               .arrival_time = report.arrival_time},
              context_.get_running_time()};
    }
  }
  add_report(source, report);
}

void SourceReportBuffer::start_epoch() {
  for (const auto& [source, last] : published_) {
    add_report(source, last.report);
  }
}

pb::Watermarks SourceReportBuffer::take_reports() {
  pb::Watermarks watermarks;
  for (const auto& [key, report] : std::exchange(unsent_, {})) {
    pb::Watermarks::Entry& entry = *watermarks.add_entries();
    entry.set_source(key.first);
    pack_source_report(report, entry);
  }
  if (const Time now = context_.get_running_time(); now >= next_expiry_time_) {
    const Duration max_hold = context_.get_settings().max_hold();
    next_expiry_time_ = now + max_hold;
    std::erase_if(published_, [&](const auto& entry) {
      return entry.second.running_time < now - max_hold;
    });
  }
  return watermarks;
}

}  // namespace twinwarp
