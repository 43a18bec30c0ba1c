#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "api/admin/sustainability.h"
#include "api/routes.h"
#include "base/record_codec.h"
#include "flow/overload_error.h"
#include "http/request_parsing.h"
#include "model/revision/plant_edit.h"
#include "model/version2/spares.h"

namespace twinwarp {
namespace {

constexpr const char* kSparesFunction = "used_spares";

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
    context_.service.get_models().run_in_background(
        [self = shared_from_this(),
         source = create_model_source(genesis, parent_id_),
         current = context_.get_plant(), live = std::move(live)] {
          self->status_ = self->create_edit(source, *current, live);
        },
        std::bind_front(&PlantApplication::apply_edit, shared_from_this()));
  }

  absl::Status create_edit(const ModelSource& source,
                           const plant::PlantDefinition& current,
                           const LiveParameters& live) {
    auto edit = create_plant_edit(source, current, std::exchange(text_, {}));
    // A repeated request finds its own result. A file may be invalid only
    // because it is stale.
    const bool is_unchanged = edit.ok() && edit->delta.empty();
    if (const auto base = options_.base_revision;
        base && *base != current.revision && !is_unchanged) {
      return absl::AlreadyExistsError(
          fmt::format("base_revision={} is not the newest revision, {}", *base,
                      current.revision));
    }
    TWINWARP_ASSIGN_OR_RETURN(edit_, std::move(edit));
    if (is_unchanged) return absl::OkStatus();
    if (current.revision > 0) used_spares_.clear();
    for (const std::uint32_t index : used_spares_)
      version2::add_spare_difference(current, *edit_.definition, index,
                                     edit_.difference);
    return check_sustainability(live, *std::exchange(edit_.definition, nullptr),
                                {});
  }

  void apply_edit() {
    reservation_.reset();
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
