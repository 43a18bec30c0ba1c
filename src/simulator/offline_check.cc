#include "simulator/offline_check.h"

#include <list>

#include "replication/offline_history.h"

namespace twinwarp::simulator {
namespace {

class DiskImage : public OfflineDisk {
 public:
  explicit DiskImage(DiskContents contents)
      : OfflineDisk("image"), contents_(std::move(contents)) {}

  std::optional<std::string> read(std::string_view key) override {
    const auto entry = contents_.find(key);
    if (entry == contents_.end()) return std::nullopt;
    return *entry->second;
  }
  void scan(std::string_view begin, std::string_view end,
            absl::FunctionRef<bool(std::string_view, std::string_view)> visit)
      override {
    for (auto entry = contents_.lower_bound(begin);
         entry != contents_.end() && entry->first < end &&
         visit(entry->first, *entry->second);
         ++entry) {
    }
  }

 private:
  const DiskContents contents_;
};

std::list<DiskImage> create_current_images(SimulatedCluster& cluster) {
  std::list<DiskImage> images;
  for (NodeIndex node = 0; node < cluster.get_node_count(); ++node)
    images.emplace_back(cluster.get_machine(node).get_disk().durable_contents);
  return images;
}

// Returns the complete times.
TimeSet record_image_states(std::list<DiskImage>& images,
                            const SimulatedCluster& cluster,
                            InvariantChecker& checker) {
  std::vector<OfflineDisk*> disks;
  for (DiskImage& image : images) disks.push_back(&image);
  const TestModel& model = cluster.get_model();
  const ModelVersion version = cluster.get_installed_version();
  auto history = OfflineHistory::read_disks(
      disks, {.load_model =
                  [&model, version](const ModelSource& source) {
                    return source.deltas.empty()
                               ? model.get_version(version)
                               : model.get_revision(source.deltas.size());
                  },
              .version = version});
  if (absl::IsNotFound(history.status())) return {};
  if (!history.ok())
    throw Violation("an offline backup failed: {}",
                    history.status().ToString());
  // Even an LP's history that is not saved must be right.
  for (LpIndex lp = 0; lp < history->get_lp_count(); ++lp) {
    const TimeSet stored =
        history->get_retained_times() - history->get_missing_times(lp);
    if (stored.empty()) continue;
    const Time time = boost::icl::last(stored);
    checker.record_offline_state(
        lp, time, summarize_lp(history->read_state(lp, time).value(), model));
  }
  return history->find_complete_times();
}

}  // namespace

void record_offline_states(FaultContext& context, InvariantChecker& checker) {
  Random random(checker.get_commit_point());
  std::list<DiskImage> images = create_current_images(context.cluster);
  for (const auto& [node, copies] : context.disk_copies) {
    for (const DiskContents& contents : copies) images.emplace_back(contents);
  }
  const int divisor = 1 + random.draw_index(4);
  images.remove_if([&](auto&) { return !random.draw_one_in(divisor); });
  record_image_states(images, context.cluster, checker);
}

void check_offline_completeness(SimulatedCluster& cluster,
                                InvariantChecker& checker) {
  std::list<DiskImage> images = create_current_images(cluster);
  const TimeSet times = record_image_states(images, cluster, checker);
  if (times.iterative_size() != 1 ||
      boost::icl::last(times) < checker.get_commit_point()) {
    throw Violation(
        "an offline backup of all disks has {} intervals, and must have one "
        "through commit_point={}",
        times.iterative_size(), format_offset(checker.get_commit_point()));
  }
}

}  // namespace twinwarp::simulator
