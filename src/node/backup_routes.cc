#include "node/backup_routes.h"

#include "api/routes.h"
#include "history/segment_codec.h"
#include "http/request_parsing.h"

namespace twinwarp {
namespace {

// Encodes a segment through the query's time, without the rest of its span.
class BackupMapper : public SegmentMapper {
 public:
  explicit BackupMapper(const MapArguments& arguments)
      : copier_(SegmentSelection{.to = arguments.to,
                                 .compacted_time = arguments.begin_time}),
        encoder_(arguments.to) {
    copier_.get_copy().version = arguments.version;
  }

  SegmentVisitor& get_visitor() override { return copier_; }
  std::optional<std::string> finish_mapping() override {
    advance_checkpoint(copier_.get_copy(),
                       copier_.get_selection().compacted_time);
    if (encoder_.encode_part(copier_.get_copy())) return std::nullopt;
    return encoder_.finish_encoding(copier_.get_copy());
  }

 private:
  SegmentCopier copier_;
  SegmentEncoder encoder_;
};

absl::Status get_genesis(ApiContext& context, HttpRequest& /*request*/,
                         const Responder& responder) {
  responder.send_response(
      {.content_type = "application/x-protobuf",
       .body = context.service.get_genesis().SerializeAsString()});
  return absl::OkStatus();
}

absl::Status get_segment(ApiContext& context, HttpRequest& request,
                         const Responder& responder) {
  TWINWARP_ASSIGN_OR_RETURN(const auto time,
                            parse_time_parameter(request, "at"));
  TWINWARP_ASSIGN_OR_RETURN(
      const auto lp,
      parse_integer_parameter(request, "lp", 0,
                              context.service.get_model().lp_count - 1));
  if (!lp || !time) {
    return absl::InvalidArgumentError(
        "the query parameters lp and at are required");
  }
  context.service.query_history(
      {.function = "segment",
       .from = *time,
       .to = *time,
       .lps = {static_cast<LpIndex>(*lp)},
       .client = responder.get_client()},
      responder.on_result<HistoryResult>([responder](HistoryResult result) {
        responder.send_response({.content_type = "application/zstd",
                                 .body = std::move(result.at(0).at(0))});
      }));
  return absl::OkStatus();
}

}  // namespace

void add_backup_routes(ApiContext& context) {
  context.service.register_history_function(
      "segment", {.create_mapper =
                      [](const MapArguments& arguments) {
                        return std::make_unique<BackupMapper>(arguments);
                      },
                  .needs_model = false});
  context.router.add_route({.method = "GET",
                            .pattern = "/v1/cluster",
                            .handler = bind_context(context, get_genesis)});
  context.router.add_route({.method = "GET",
                            .pattern = "/v1/segment",
                            .query_parameters = {"lp", "at"},
                            .confirmation = Confirmation::kBeforeRefusal,
                            .handler = bind_context(context, get_segment)});
}

}  // namespace twinwarp
