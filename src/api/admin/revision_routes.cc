#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "api/admin/sustainability.h"
#include "api/routes.h"
#include "base/record_codec.h"
#include "cluster/revision.pb.h"
#include "cluster/timeouts.h"
#include "flow/overload_error.h"
#include "http/request_parsing.h"
#include "model/plant_version.h"
#include "model/revision/plant_edit.h"
#include "model/version2/spares.h"

namespace twinwarp {
namespace {

constexpr const char* kSparesFunction = "used_spares";

// A node that misses the announcement loads the revision in the switch's first
// step. So do all for a large one, which would fill the send queues.
void announce_revision(TwinService& service, const pb::Revision& revision) {
  constexpr std::size_t kMaxAnnouncedBytes = 64 << 10;
  if (revision.delta().size() > kMaxAnnouncedBytes) return;
  pb::RevisionAnnouncement announcement;
  *announcement.mutable_revision() = revision;
  for (const pb::Member& member : service.get_configuration().members()) {
    if (member.state() == pb::Member::EVICTED) continue;
    service.get_messenger().call_peer<pb::Empty>(
        member.index(), Lane::kBulk, announcement, kRequestTimeout,
        [](const absl::StatusOr<pb::Empty>&) {});
  }
}

// One POST /v1/plant.
class PlantApplication : public std::enable_shared_from_this<PlantApplication> {
 public:
  struct Options {
    bool is_dry_run = false;
    std::optional<std::uint64_t> base_revision;
  };

  PlantApplication(ApiContext& context, Options options, std::string text,
                   Responder responder, Quota::Reservation reservation)
      : context_(context),
        options_(options),
        text_(std::move(text)),
        responder_(std::move(responder)),
        reservation_(std::move(reservation)) {}

  void compare_files() {
    if (!context_.get_plant()->has_spares || context_.get_plant()->revision > 0)
      return query_parameters();
    query_plant(context_, /*client=*/nullptr, {}, {.function = kSparesFunction},
                responder_.on_result<PlantAnswer>(
                    [self = shared_from_this()](const PlantAnswer& answer) {
                      self->used_spares_ =
                          decode_records<std::uint32_t>(answer.results);
                      self->query_parameters();
                    }));
  }

 private:
  void query_parameters() {
    if (!options_.is_dry_run)
      announcement_ = context_.pending_changes->announce_edit();
    query_live_parameters(
        context_,
        responder_.on_result<LiveParameters>(std::bind_front(
            &PlantApplication::start_comparison, shared_from_this())));
  }

  void start_comparison(LiveParameters live) {
    const pb::Genesis& genesis = context_.service.get_genesis();
    parent_id_ = get_newest_revision_id(genesis);
    current_ = context_.get_plant();
    live_ = std::move(live);
    context_.service.get_models().run_in_background(
        [self = shared_from_this(),
         source = create_model_source(genesis, parent_id_)] {
          self->status_ = self->create_delta(source);
        },
        std::bind_front(&PlantApplication::load_edit, shared_from_this()));
  }

  absl::Status create_delta(const ModelSource& source) {
    auto edit = create_plant_delta(source, *current_, std::exchange(text_, {}));
    // A repeated request finds its own result. A file may be invalid only
    // because it is stale.
    const bool is_unchanged = edit.ok() && edit->delta.empty();
    if (const auto base = options_.base_revision;
        base && *base != current_->revision && !is_unchanged) {
      return absl::AlreadyExistsError(
          fmt::format("base_revision={} is not the newest revision, {}", *base,
                      current_->revision));
    }
    TWINWARP_ASSIGN_OR_RETURN(edit_, std::move(edit));
    return absl::OkStatus();
  }

  void load_edit() {
    if (!status_.ok() || edit_.delta.empty()) return apply_edit();
    const pb::Revision revision = create_revision(parent_id_, edit_.delta);
    if (!options_.is_dry_run) announce_revision(context_.service, revision);
    context_.service.get_models().load_revision(
        revision,
        std::bind_front(&PlantApplication::start_check, shared_from_this()));
  }

  void start_check(const absl::StatusOr<SharedModel>& model) {
    status_ = model.status();
    if (!model.ok()) return apply_edit();
    context_.service.get_models().run_in_background(
        [self = shared_from_this(), model = *model] {
          self->status_ = self->check_edit(model->get_plant().get_definition());
        },
        std::bind_front(&PlantApplication::apply_edit, shared_from_this()));
  }

  absl::Status check_edit(const plant::PlantDefinition& edited) {
    if (current_->revision > 0) used_spares_.clear();
    for (const std::uint32_t index : used_spares_)
      version2::add_spare_difference(*current_, edited, index,
                                     edit_.difference);
    return check_sustainability(live_, edited, {});
  }

  void apply_edit() {
    reservation_.reset();
    current_.reset();
    live_ = {};
    if (!status_.ok()) return responder_.send_error(status_);
    if (options_.is_dry_run || edit_.delta.empty()) {
      return send_outcome(
          /*is_applied=*/false,
          find_revision_switch(context_.service.get_genesis(), parent_id_));
    }
    context_.service.apply_revision(
        create_revision(parent_id_, std::move(edit_.delta)),
        responder_.on_result<pb::VersionSwitch>(
            [self = shared_from_this()](const pb::VersionSwitch& chosen) {
              self->send_outcome(/*is_applied=*/true, &chosen);
            }),
        responder_.get_client()->check_awaited);
  }

  // `newest` is null for revision 0.
  void send_outcome(bool is_applied, const pb::VersionSwitch* newest) {
    nlohmann::json body = {
        {"applied", is_applied}, {"revision", 0}, {"after", nullptr}};
    if (newest != nullptr) {
      body.update({{"revision", newest->revision()},
                   {"after", format_time(newest->time())}});
    }
    context_.workers.respond_from_worker(
        responder_, [body, difference = std::move(edit_.difference)]() mutable {
          body["difference_count"] = difference.count;
          body["differences"] = std::move(difference.entries);
          body["ignored_fields"] = difference.ignored_fields;
          return create_json_response(body);
        });
  }

  ApiContext& context_;
  const Options options_;
  std::string text_;
  const Responder responder_;
  Quota::Reservation reservation_;
  Quota::Reservation announcement_;
  RevisionId parent_id_ = 0;
  std::shared_ptr<const plant::PlantDefinition> current_;
  LiveParameters live_;
  std::vector<std::uint32_t> used_spares_;
  absl::Status status_;
  PlantEdit edit_;
};

absl::Status post_plant(ApiContext& context,
                        const std::shared_ptr<Quota>& waiting_bytes,
                        HttpRequest& request, const Responder& responder) {
  PlantApplication::Options options;
  TWINWARP_ASSIGN_OR_RETURN(options.is_dry_run,
                            parse_boolean_parameter(request, "dry_run"));
  TWINWARP_ASSIGN_OR_RETURN(
      options.base_revision,
      parse_integer_parameter(request, "base_revision", 0, UINT32_MAX));
  Quota::Reservation reservation =
      waiting_bytes->reserve_amount(request.body.size());
  if (!reservation)
    return create_overload_error("this node is comparing other plant files");
  std::make_shared<PlantApplication>(context, options, std::move(request.body),
                                     responder, std::move(reservation))
      ->compare_files();
  return absl::OkStatus();
}

absl::Status get_revisions(ApiContext& context, HttpRequest& /*request*/,
                           const Responder& responder) {
  pb::Genesis genesis = context.service.get_genesis();
  genesis.clear_settings();
  responder.send_response({.content_type = "application/x-protobuf",
                           .body = genesis.SerializeAsString()});
  return absl::OkStatus();
}

}  // namespace

void add_revision_routes(ApiContext& context) {
  register_snapshot_function(
      context, kSparesFunction,
      [](const PlantVersion& version, const Snapshot& snapshot,
         std::string_view) {
        // The states of model version 1 have another layout.
        return version.has_gates() ? version2::list_used_spares(snapshot) : "";
      });
  context.router.add_route(
      {.method = "POST",
       .pattern = "/v1/plant",
       .role = Role::kAdmin,
       .query_parameters = {"dry_run", "base_revision"},
       .max_body_bytes = kMaxPlantFileBytes,
       .handler =
           std::bind_front(post_plant, std::ref(context),
                           std::make_shared<Quota>(kMaxBufferedBodyBytes))});
  context.router.add_route({.method = "GET",
                            .pattern = "/v1/plant/revisions",
                            .role = Role::kRead,
                            .handler = bind_context(context, get_revisions)});
}

}  // namespace twinwarp
