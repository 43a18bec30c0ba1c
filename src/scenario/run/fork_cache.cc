#include "scenario/run/fork_cache.h"

#include <algorithm>
#include <numeric>
#include <utility>

#include "cluster/version_history.h"

namespace twinwarp {
namespace {

// The pages that one load requests at a time.
constexpr int kPageWindowSize = 3;
constexpr Duration kPageTimeout = 2 * kSecond;
constexpr Duration kSourceBypassDuration = 10 * kSecond;

}  // namespace

struct ForkCache::Load {
  pb::ForkPageRequest last_request;
  // Fixed at the start, because an edit of the plant changes get_page_lp_count.
  LpIndex page_lp_count = 0;
  HistoryResult parts;
  // Null after a failure.
  Callback<Fork> done;
};

ForkCache::ForkCache(const ScenarioContext& context,
                     std::size_t page_object_count)
    : context_(context), page_object_count_(page_object_count) {
  const auto serve_page = [this](Peer, const pb::ForkPageRequest& request,
                                 const Callback<pb::ForkPage>& reply) {
    if (request.version() != get_newest_version(context_.twin.get_genesis())) {
      return reply(absl::UnavailableError(
          "the caller knows another number of version switches"));
    }
    get_page(request, [reply](const absl::StatusOr<SharedPage>& page) {
      if (!page.ok()) return reply(page.status());
      reply(**page);
    });
  };
  context.twin.get_messenger()
      .register_service<pb::ForkPageRequest, pb::ForkPage>(serve_page);
}

std::size_t ForkCache::get_page_lp_count() const {
  const PartitionedModel& model = context_.twin.get_model();
  return std::clamp<std::size_t>(
      page_object_count_ * model.lp_count / model.object_lps.size(), 1,
      model.lp_count);
}

void ForkCache::load_plant_fork(Time time,
                                const std::vector<NodeIndex>& sources,
                                Callback<Fork> done) {
  const auto load = std::make_shared<Load>();
  load->last_request.set_time(time);
  load->last_request.set_version(
      get_newest_version(context_.twin.get_genesis()));
  load->last_request.mutable_sources()->Add(sources.begin(), sources.end());
  load->page_lp_count = get_page_lp_count();
  load->done = std::move(done);
  for (int count = 0; count < kPageWindowSize; ++count) request_next_page(load);
}

void ForkCache::request_next_page(const std::shared_ptr<Load>& load) {
  const LpIndex lp_count = context_.twin.get_model().lp_count;
  pb::ForkPageRequest& request = load->last_request;
  if (!load->done || request.end_lp() == lp_count) return;
  request.set_begin_lp(request.end_lp());
  request.set_end_lp(
      std::min(request.end_lp() + load->page_lp_count, lp_count));
  get_page(request, [=, this](const absl::StatusOr<SharedPage>& page) {
    if (!load->done) return;
    if (!page.ok()) return std::exchange(load->done, nullptr)(page.status());
    for (const std::string& part : (*page)->parts())
      load->parts.emplace_back(1, part);
    if (load->parts.size() < lp_count) return request_next_page(load);
    std::exchange(load->done, nullptr)(
        std::make_shared<const HistoryResult>(std::move(load->parts)));
  });
}

void ForkCache::get_page(pb::ForkPageRequest request,
                         Callback<SharedPage> done) {
  const Key key = {request.time(), request.version(), request.begin_lp(),
                   request.end_lp()};
  Entry& entry = entries_[key];
  if (entry.page != nullptr) return done(entry.page);
  entry.waiters.push_back(std::move(done));
  if (entry.waiters.size() > 1) return;
  if (request.sources().empty()) return read_page_from_history(key);
  const NodeIndex source = *request.sources().rbegin();
  if (const auto bypass = bypass_end_times_.find(source);
      bypass != bypass_end_times_.end() &&
      context_.get_monotonic_time() < bypass->second) {
    return read_page_from_history(key);
  }
  request.mutable_sources()->RemoveLast();
  context_.twin.get_messenger().call_peer<pb::ForkPage>(
      source, Lane::kBulk, request, kPageTimeout,
      [this, key, source](absl::StatusOr<pb::ForkPage> page) {
        if (page.ok()) return finish_fetch(key, std::move(page));
        bypass_end_times_[source] =
            context_.get_monotonic_time() + kSourceBypassDuration;
        read_page_from_history(key);
      });
}

void ForkCache::read_page_from_history(const Key& key) {
  const auto& [time, version, begin_lp, end_lp] = key;
  std::vector<LpIndex> lps(end_lp - begin_lp);
  std::iota(lps.begin(), lps.end(), begin_lp);
  load_fork(context_.twin, time, std::move(lps),
            [this, key](const absl::StatusOr<Fork>& fork) {
              if (!fork.ok()) return finish_fetch(key, fork.status());
              pb::ForkPage page;
              for (const auto& segments : **fork)
                page.add_parts(segments.at(0));
              finish_fetch(key, std::move(page));
            });
}

void ForkCache::finish_fetch(const Key& key,
                             absl::StatusOr<pb::ForkPage> page) {
  Entry& entry = entries_.at(key);
  const auto waiters = std::exchange(entry.waiters, {});
  if (!page.ok()) {
    entries_.erase(key);
    for (const auto& waiter : waiters) waiter(page.status());
    return;
  }
  entry.size_bytes = page->ByteSizeLong();
  entry.page = std::make_shared<const pb::ForkPage>(*std::move(page));
  entry.fetch_time = context_.get_monotonic_time();
  size_bytes_ += entry.size_bytes;
  for (const auto& waiter : waiters) waiter(entry.page);
}

void ForkCache::evict_pages(std::size_t max_size_bytes) {
  const Time now = context_.get_monotonic_time();
  std::erase_if(entries_, [&](const auto& item) {
    const Entry& entry = item.second;
    const bool is_evicted =
        entry.page != nullptr &&
        (size_bytes_ > max_size_bytes || now - entry.fetch_time > kRetention);
    if (is_evicted) size_bytes_ -= entry.size_bytes;
    return is_evicted;
  });
}

}  // namespace twinwarp
