#include "query/local_evaluation.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

namespace twinwarp {

LocalEvaluation::LocalEvaluation(QueryContext& context,
                                 const pb::QueryHeader& header,
                                 pb::QueryAssignment assignment,
                                 std::function<void(pb::QueryPage)> on_item)
    : context_(context),
      header_(header),
      assignment_(std::move(assignment)),
      on_item_(std::move(on_item)),
      function_(context.functions.at(header.function())),
      job_(std::make_unique<QueryScheduler::Job>(context.get_scheduler(header),
                                                 header.start_time(),
                                                 assignment_.positions_size())),
      polled_step_count_(context.get_scheduler(header).get_step_count()) {}

void LocalEvaluation::start_next_item() {
  if (has_item_ || is_complete()) return;
  has_item_ = true;
  if (const auto& map_node = function_.definition.map_node) {
    return job_->post_step(
        [this, &map_node] { finish_item(map_node(header_.argument())); });
  }
  // The item's bounds depend on the switches, which this node may learn before
  // the item's first step.
  if (const absl::Status status = check_switches(); !status.ok())
    return job_->post_step([this, status] { finish_item(status); });
  item_ = create_item();
  if (!function_.definition.needs_model) return post_step();
  const NodeContext& node = context_.node;
  item_.is_loading = true;
  const RevisionId revision_id =
      get_switch(node.genesis, node.get_layout().get_version(item_.id))
          .revision_id();
  node.models.load_model(
      revision_id,
      lifetime_.guard_callback([this](absl::StatusOr<SharedModel> model) {
        if (!model.ok()) return finish_item(model.status());
        item_.is_loading = false;
        model_ = *std::move(model);
        post_step();
      }));
}

bool LocalEvaluation::poll_advance() {
  const std::uint64_t count = context_.get_scheduler(header_).get_step_count();
  return std::exchange(polled_step_count_, count) != count && has_item_ &&
         !item_.is_loading;
}

LocalEvaluation::Item LocalEvaluation::create_item() const {
  const SegmentId id{
      assignment_.lps(index_),
      static_cast<SegmentIndex>(assignment_.segment_indexes(index_))};
  const SegmentLayout layout = context_.node.get_layout();
  return {id,
          {.from = std::max(header_.from(), layout.get_begin_time(id)),
           .to = std::min(header_.to(), layout.get_end_time(id)),
           .begin_time = layout.get_begin_time(id),
           .lp = id.lp,
           .argument = header_.argument()}};
}

RegisteredFunction::CacheKey LocalEvaluation::get_cache_key() const {
  return {header_.argument(), item_.arguments.from, item_.arguments.to};
}

void LocalEvaluation::post_step() {
  job_->post_step([this] { run_step(); });
}

absl::Status LocalEvaluation::check_switches() const {
  if (const VersionIndex version =
          find_version(context_.node.genesis, header_.to());
      version != header_.newest_version()) {
    return absl::UnavailableError(fmt::format(
        "node {} knows {} version switches, and the requesting node {}",
        context_.node.get_index(), version, header_.newest_version()));
  }
  return absl::OkStatus();
}

void LocalEvaluation::run_step() {
  if (const absl::Status status = check_switches(); !status.ok())
    return finish_item(status);
  const SegmentId id = item_.id;
  if (const auto cached = function_.cached_results.find(id.lp);
      cached != function_.cached_results.end() &&
      cached->second.first == get_cache_key()) {
    return finish_item(cached->second.second);
  }
  if (item_.is_scanned) {
    std::optional<std::string> result = item_.mapper->finish_mapping();
    return result ? finish_item(*std::move(result)) : post_step();
  }
  if (item_.loaded_segment) {
    item_.loaded_segment->readings.drop_caches();
    return scan_decoded_part(*item_.loaded_segment);
  }
  if (item_.encoded_scan) return scan_sealed_segment();

  const Replica* replica = context_.replicas.find_replica(id.lp);
  if (replica != nullptr && id >= replica->id &&
      context_.replicas.advance_sealing(id.lp, header_.commit())) {
    return post_step();
  }
  if (replica != nullptr && id < replica->id) return scan_sealed_segment();
  // A replica that is being replaced by a copy does not seal its spans.
  if (replica != nullptr && id == replica->id &&
      (replica->spans.empty() ||
       replica->spans.front().begin_time() >= item_.arguments.to) &&
      replica->has_history(header_.commit(), item_.arguments.to)) {
    return scan_tail(*replica);
  }
  finish_item(absl::UnavailableError(fmt::format(
      "node {} lacks the history of LP {} at {}", context_.node.get_index(),
      id.lp, format_time(item_.arguments.to))));
}

void LocalEvaluation::scan_tail(const Replica& replica) {
  // A recovery may have moved the entries that an earlier step did not reach.
  if (item_.tail_reset_count != replica.reset_count) {
    item_ = {item_.id, item_.arguments};
    item_.tail_reset_count = replica.reset_count;
  }
  scan_decoded_part(replica.tail);
}

void LocalEvaluation::scan_sealed_segment() {
  if (!item_.encoded_scan) {
    // Discards a scan of the tail, which has been sealed meanwhile.
    item_ = {item_.id, item_.arguments};
    SegmentId id = item_.id;
    std::optional<std::string> encoded = context_.segments.read_link_target(id);
    if (!encoded) return load_segment();
    if (const std::optional<BlockRange> block = decode_block_range(*encoded))
      id.index = block->last_index;
    item_.encoded_scan =
        std::make_unique<EncodedSegmentScan>(*std::move(encoded));
    const absl::StatusOr<VersionIndex> version =
        item_.encoded_scan->open_segment();
    if (!version.ok()) return load_segment();
    if (const auto& map_span = function_.definition.map_span;
        map_span && item_.encoded_scan->is_span()) {
      return finish_item(map_span(
          std::string(remove_block_header(item_.encoded_scan->take_encoded())),
          id.index - item_.id.index));
    }
    if (function_.definition.returns_encoded_segment &&
        !item_.encoded_scan->is_span() &&
        item_.arguments.to == context_.node.get_layout().get_end_time(id)) {
      return finish_item(item_.encoded_scan->take_encoded());
    }
    if (function_.definition.maps_whole_spans) extend_item(id);
    create_mapper(*version);
    return post_step();
  }
  const absl::StatusOr<bool> has_parts =
      item_.encoded_scan->scan_part(item_.mapper->get_visitor());
  if (!has_parts.ok()) return load_segment();
  item_.is_scanned = !*has_parts;
  post_step();
}

void LocalEvaluation::extend_item(SegmentId span_end) {
  // Consecutive positions of one LP are consecutive segments.
  int last = index_;
  while (last + 1 < assignment_.positions_size() &&
         assignment_.positions(last + 1) == assignment_.positions(last) + 1 &&
         assignment_.lps(last + 1) == span_end.lp &&
         assignment_.segment_indexes(last + 1) <= span_end.index) {
    ++last;
  }
  item_.segment_count = last + 1 - index_;
}

// The loader replaces a missing or damaged segment by another node's copy.
void LocalEvaluation::load_segment() {
  item_ = {item_.id, item_.arguments};
  item_.is_loading = true;
  context_.loader.load_segment(
      item_.id,
      lifetime_.guard_callback(
          [this](absl::StatusOr<std::shared_ptr<const Segment>> segment) {
            if (!segment.ok()) return finish_item(segment.status());
            item_.is_loading = false;
            item_.loaded_segment = *std::move(segment);
            post_step();
          }));
}

void LocalEvaluation::scan_decoded_part(const Segment& segment) {
  if (!item_.mapper) create_mapper(segment.version);
  item_.is_scanned =
      !item_.scan.scan_part(segment, item_.mapper->get_visitor());
  post_step();
}

void LocalEvaluation::create_mapper(VersionIndex version) {
  item_.arguments.version = version;
  MapArguments arguments = item_.arguments;
  if (item_.segment_count > 1) {
    arguments.to =
        std::min(header_.to(),
                 context_.node.get_layout().get_end_time(
                     {item_.id.lp, item_.id.index + item_.segment_count - 1}));
  }
  const Duration mapped_duration =
      item_.segment_count * context_.node.get_settings().segment_duration();
  if (const Duration length = header_.to() - header_.from();
      mapped_duration < length) {
    arguments.share =
        static_cast<double>(mapped_duration) / static_cast<double>(length);
  }
  item_.mapper = function_.definition.create_mapper(arguments);
}

void LocalEvaluation::finish_item(absl::StatusOr<std::string> result) {
  if (result.ok() && item_.is_scanned && function_.definition.caches_results) {
    auto& cached = function_.cached_results[item_.id.lp];
    context_.buffered_bytes += result->size() - cached.second.size();
    cached = {get_cache_key(), *result};
  }
  const int item_count = result.ok() ? item_.segment_count : 1;
  pb::QueryPage page;
  if (result.ok()) {
    pb::QueryPage::Result& entry = *page.add_results();
    entry.set_position(assignment_.positions(index_));
    entry.set_item_count(item_count);
    entry.set_value(*std::move(result));
  } else {
    pb::QueryPage::Failure& failure = *page.add_failures();
    failure.set_node(assignment_.node());
    failure.add_positions(assignment_.positions(index_));
    failure.set_message(std::string(result.status().message()));
  }
  has_item_ = false;
  item_ = {};
  index_ += item_count;
  for (int count = 0; count < item_count; ++count) job_->finish_item();
  if (is_complete()) job_.reset();
  // The copy outlives this object.
  std::function{on_item_}(std::move(page));
}

}  // namespace twinwarp
