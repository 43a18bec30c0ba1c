#include "simulator/settings_changer.h"

#include <google/protobuf/util/message_differencer.h>

#include <algorithm>

namespace twinwarp::simulator {
namespace {

using google::protobuf::util::MessageDifferencer;

// Each change adds a source of its own to source_max_holds.
template <typename Changes>
bool includes_changes(const pb::Settings& settings, const Changes& changes) {
  return std::all_of(changes.source_max_holds().begin(),
                     changes.source_max_holds().end(), [&](const auto& entry) {
                       return settings.source_max_holds().contains(entry.first);
                     });
}

bool has_changed_values(const pb::Settings& settings,
                        const pb::SettingsChange& change) {
  return includes_changes(settings, change) &&
         (!change.has_lateness() || settings.lateness() == change.lateness()) &&
         (!change.has_max_hold() || settings.max_hold() == change.max_hold()) &&
         (!change.has_retention() ||
          settings.retention() == change.retention()) &&
         (!change.has_failure_timeout() ||
          settings.failure_timeout() == change.failure_timeout());
}

}  // namespace

bool SettingsChanger::have_nodes_converged() const {
  const pb::Settings* first = nullptr;
  for (NodeIndex node = 0; node < get_cluster().get_node_count(); ++node) {
    const TwinService* service = get_cluster().get_machine(node).get_service();
    if (service == nullptr) return false;
    const pb::Settings& settings = service->get_genesis().settings();
    if (first == nullptr) first = &settings;
    if (!MessageDifferencer::Equals(*first, settings)) return false;
  }
  TWINWARP_CHECK(first != nullptr);
  check_settings(*first);
  return acknowledged_.upper_bound(first->version()) == acknowledged_.end();
}

void SettingsChanger::perform_action() {
  const pb::SettingsChange change = draw_change();
  get_cluster().send_request<pb::Settings>(
      get_cluster().draw_node(),
      [change](TwinService& service, Callback<pb::Settings> reply) {
        service.change_settings(change, std::move(reply));
      },
      [this, change](const absl::StatusOr<pb::Settings>& settings) {
        if (absl::IsUnavailable(settings.status())) return;
        if (!settings.ok() || !has_changed_values(*settings, change)) {
          throw Violation(
              "the reply to the settings change {{{}}} lacks it: {}",
              change.ShortDebugString(), settings.status().ToString());
        }
        check_settings(*settings);
        acknowledged_[settings->version()] = *settings;
      });
}

pb::SettingsChange SettingsChanger::draw_change() {
  Random& random = get_random();
  const pb::Settings& initial = get_cluster().get_parameters().settings;
  pb::SettingsChange change;
  (*change.mutable_source_max_holds())[fmt::format("change{}",
                                                   ++request_count_)] = kSecond;
  if (random.draw_one_in(2)) {
    change.set_lateness(initial.lateness() +
                        random.draw_choice({0, 50, 300}) * kMillisecond);
  }
  if (random.draw_one_in(2)) {
    change.set_max_hold(initial.max_hold() * random.draw_uniform(1, 2));
  }
  if (random.draw_one_in(2)) {
    change.set_failure_timeout(initial.failure_timeout() *
                               random.draw_uniform(1, 3));
  }
  if (random.draw_one_in(2)) {
    change.set_retention(initial.retention() * random.draw_uniform(0, 3));
  }
  return change;
}

void SettingsChanger::check_settings(const pb::Settings& settings) const {
  for (const auto& [version, other] : acknowledged_) {
    if ((version <= settings.version() && !includes_changes(settings, other)) ||
        (version >= settings.version() && !includes_changes(other, settings))) {
      throw Violation(
          "an acknowledged change is lost between the settings versions {} and "
          "{}",
          version, settings.version());
    }
  }
}

}  // namespace twinwarp::simulator
