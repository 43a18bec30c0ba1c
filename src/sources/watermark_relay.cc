#include "sources/watermark_relay.h"

#include <algorithm>
#include <utility>

#include "placement/placement.h"
#include "sources/source_table.h"

namespace twinwarp {
namespace {

// Watermarks share a packet with the next report or batch of grants. They wait
// for one at most this long after the last.
constexpr Duration kSendInterval = 60 * kMillisecond;

}  // namespace

WatermarkRelay::WatermarkRelay(
    const NodeContext& context, const ClusterView& view,
    const ClusterClock& clock,
    std::function<void(const pb::Watermarks&)> deliver)
    : context_(context),
      view_(view),
      clock_(clock),
      deliver_(std::move(deliver)),
      unsent_(
          [](SourceReports& total, std::pair<std::string, SourceReport> entry) {
            total[{std::move(entry.first), entry.second.source_version}]
                .merge_report(entry.second);
          }) {
  context.messenger.register_receiver<pb::Watermarks>(
      [this](Peer peer, pb::Watermarks& watermarks) {
        // A source that retries at an evicted node does not wait for the
        // cluster, and would otherwise hold the commit point without limit.
        const bool is_evicted =
            !is_participant(view_.configuration, peer.index);
        for (const pb::Watermarks::Entry& entry : watermarks.entries()) {
          SourceReport report = unpack_source_report(entry);
          if (is_evicted) report.wait_duration = 0;
          unsent_.add_part({entry.source(), report});
        }
      });
}

void WatermarkRelay::publish_report(const std::string& source,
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
  unsent_.add_part({source, report});
}

void WatermarkRelay::start_epoch() {
  for (const auto& [source, last] : published_) {
    unsent_.add_part({source, last.report});
  }
}

void WatermarkRelay::flush_watermarks() {
  if (view_.configuration.epoch() == 0) return;
  const Time now = context_.get_running_time();
  const bool is_root = view_.parent == context_.get_index();
  if (!is_root && !context_.messenger.has_buffered_messages(view_.parent) &&
      (!unsent_.has_parts() || now < next_send_time_)) {
    return;
  }
  next_send_time_ = now + kSendInterval;
  if (!unsent_.has_parts()) return;
  pb::Watermarks watermarks;
  for (const auto& [key, report] : unsent_.take_total()) {
    pb::Watermarks::Entry& entry = *watermarks.add_entries();
    entry.set_source(key.first);
    pack_source_report(report, entry);
  }
  if (is_root) {
    deliver_(watermarks);
  } else {
    context_.messenger.send_message(view_.parent, watermarks);
  }

  if (now < next_expiry_time_) return;
  const Duration max_hold = context_.get_settings().max_hold();
  next_expiry_time_ = now + max_hold;
  std::erase_if(published_, [&](const auto& entry) {
    return entry.second.running_time < now - max_hold;
  });
}

}  // namespace twinwarp
