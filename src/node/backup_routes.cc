#include "node/backup_routes.h"

#include "absl/strings/str_join.h"
#include "api/routes.h"
#include "base/record_codec.h"
#include "history/segment_codec.h"
#include "http/request_parsing.h"
#include "ingest/series.pb.h"
#include "node/backup_archive.h"

namespace twinwarp {
namespace {

// Encodes a segment through the query's time, without the rest of its span.
class BackupMapper : public SegmentMapper, private SegmentCopier {
 public:
  explicit BackupMapper(const MapArguments& arguments)
      : SegmentCopier(SegmentSelection{.to = arguments.to,
                                       .compacted_time = arguments.begin_time}),
        encoder_(arguments.to) {
    get_copy().version = arguments.version;
  }

  SegmentVisitor& get_visitor() override { return *this; }
  std::optional<std::string> finish_mapping() override {
    Segment& copy = get_copy();
    copy.readings.insert(unencoded_.readings.begin(),
                         unencoded_.readings.end());
    unencoded_.readings.clear();
    advance_checkpoint(copy, get_selection().compacted_time);
    if (encode_part(copy)) return std::nullopt;
    frames_.push_back(encoder_.finish_encoding(copy));
    return absl::StrJoin(std::exchange(frames_, {}), "");
  }

 private:
  // Keeps less than one part of the readings decoded.
  void visit_readings(ReadingRange readings) override {
    const ReadingRange earlier{
        readings.first,
        std::ranges::find_if(readings, [this](const Reading& reading) {
          return reading.time > get_selection().compacted_time;
        })};
    if (earlier.first != earlier.last) {
      LpState& checkpoint = get_copy().checkpoint;
      checkpoint.snapshot.reading_digest += hash_readings(earlier);
      update_last_readings(earlier, checkpoint.last_readings);
    }
    unencoded_.readings.insert(earlier.last, readings.last);
    while (encode_part(unencoded_)) {
    }
    unencoded_.readings.erase_prefix(
        encoder_.get_remaining_readings(unencoded_).first);
  }

  bool encode_part(const Segment& segment) {
    if (!encoder_.encode_part(segment)) return false;
    frames_.push_back(encoder_.take_frames());
    return true;
  }

  // Has only readings.
  Segment unencoded_;
  SegmentEncoder encoder_;
  // Joined once, because a growing string would take three times their size.
  std::vector<std::string> frames_;
};

absl::Status get_genesis(ApiContext& context, HttpRequest& /*request*/,
                         const Responder& responder) {
  responder.send_response(
      {.content_type = "application/x-protobuf",
       .body = context.service.get_genesis().SerializeAsString()});
  return absl::OkStatus();
}

absl::Status get_series_claims(ApiContext& context, HttpRequest& /*request*/,
                               const Responder& responder) {
  context.service.list_series_claims(responder.on_result<pb::SeriesClaims>(
      [responder](const pb::SeriesClaims& claims) {
        responder.send_response({.content_type = "application/x-protobuf",
                                 .body = claims.SerializeAsString()});
      }));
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
  TWINWARP_ASSIGN_OR_RETURN(const auto span,
                            parse_integer_parameter(request, "span", 0, 1));
  if (!lp || !time) {
    return absl::InvalidArgumentError(
        "the query parameters lp and at are required");
  }
  context.service.query_history(
      {.function = span == 1U ? "span" : "segment",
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

absl::Status put_backup(ApiContext& context, HttpRequest& request,
                        const Responder& responder) {
  TWINWARP_ASSIGN_OR_RETURN(const auto time,
                            parse_time_parameter(request, "at"));
  if (!time)
    return absl::InvalidArgumentError("the query parameter at is required");
  TWINWARP_ASSIGN_OR_RETURN(
      const auto directory_id,
      parse_integer_parameter(request, "directory_id", 0, UINT32_MAX));
  pb::SettingsChange change;
  // The control register keeps it for each directory.
  constexpr std::size_t kMaxPathBytes = 256;
  if (const auto path = request.query.find("path");
      path != request.query.end()) {
    change.set_quoted_backup_path(
        serialize_json(path->second.substr(0, kMaxPathBytes)));
  }
  change.set_backup_directory_id(directory_id.value_or(0));
  change.set_backup_time(*time);
  context.service.change_settings(
      change,
      responder.on_result<pb::Settings>([responder](const pb::Settings&) {
        responder.send_response({.status = 204});
      }),
      responder.get_client()->check_awaited);
  return absl::OkStatus();
}

}  // namespace

void add_backup_routes(ApiContext& context) {
  HistoryFunction function = {
      .create_mapper =
          [](const MapArguments& arguments) {
            return std::make_unique<BackupMapper>(arguments);
          },
      .needs_model = false,
      .returns_encoded_segment = true};
  context.service.register_history_function("segment", function);
  function.map_span = [](const std::string& span, SegmentIndex later_count) {
    return std::string(kSpanResponsePrefix) + encode_record(later_count) + span;
  };
  context.service.register_history_function("span", std::move(function));
  context.router.add_route({.method = "GET",
                            .pattern = "/v1/cluster",
                            .handler = bind_context(context, get_genesis)});
  context.router.add_route(
      {.method = "GET",
       .pattern = "/v1/series-claims",
       .handler = bind_context(context, get_series_claims)});
  context.router.add_route({.method = "GET",
                            .pattern = "/v1/segment",
                            .query_parameters = {"lp", "at", "span"},
                            .confirmation = Confirmation::kBeforeRefusal,
                            .handler = bind_context(context, get_segment)});
  context.router.add_route(
      {.method = "PUT",
       .pattern = "/v1/backup",
       .query_parameters = {"at", "directory_id", "path", "first_run"},
       .handler = bind_context(context, put_backup)});
}

}  // namespace twinwarp
