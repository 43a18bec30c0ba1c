#include "api/access/access_service.h"

#include <fmt/format.h>
#include <simdjson.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <memory>

#include "absl/strings/ascii.h"
#include "absl/strings/str_join.h"
#include "table/table_keys.h"

namespace twinwarp {
namespace {

constexpr Duration kAuditWriteTimeout = 2500 * kMillisecond;
constexpr Duration kClusterTimePollInterval = 20 * kMillisecond;
constexpr Duration kQuorumPollInterval = 20 * kMillisecond;
// For a request that tolerates an outage.
constexpr Duration kMaxAuditWait = 250 * kMillisecond;
// Covers an outage that an operator has to end.
constexpr Duration kAuditStatusTimeout = 10 * kMinute;
// Each of the path, the query and the body is cut to this.
constexpr std::size_t kMaxAuditTextBytes = 400;

// Does not split a UTF-8 sequence.
std::string_view cut_audit_text(std::string_view text) {
  std::size_t size = std::min(text.size(), kMaxAuditTextBytes);
  while (size > 0 && size < text.size() && (text[size] & 0xc0) == 0x80) --size;
  return text.substr(0, size);
}

// Returns the query parameters and the start of the body.
std::string summarize_request(const HttpRequest& request) {
  std::string summary(cut_audit_text(
      absl::StrJoin(request.query, "&", absl::PairFormatter("="))));
  if (request.body.empty()) return summary;
  std::string_view excerpt = cut_audit_text(request.body);
  if (!simdjson::validate_utf8(excerpt) ||
      std::ranges::any_of(excerpt, [](char character) {
        return absl::ascii_iscntrl(character) &&
               !absl::ascii_isspace(character);
      })) {
    excerpt = {};
  }
  if (!summary.empty()) summary += ' ';
  summary += excerpt;
  if (excerpt.size() < request.body.size())
    summary += fmt::format("... ({} bytes)", request.body.size());
  return summary;
}

// A node describes itself and its last known status also without the voters.
bool needs_current_tokens(const Route& route) {
  return route.method != "GET" || route.confirmation != Confirmation::kNone;
}

}  // namespace

pb::TableRow AccessService::PendingEntry::create_row() const {
  pb::TableRow row;
  row.set_key(key);
  row.set_version(entry.status() == 0 ? 1 : 2);
  row.set_value(entry.SerializeAsString());
  return row;
}

AccessService::AccessService(TwinService& twin, const Clock& clock,
                             VoterTable& table, Storage& storage,
                             TokenTable* tokens, std::uint64_t incarnation)
    : twin_(twin),
      clock_(clock),
      table_(table),
      outbox_(twin, table, storage),
      tokens_(tokens),
      incarnation_(incarnation) {
  if (tokens == nullptr) return;
  lease_.emplace(twin, clock, table);
  if (const auto row = tokens->create_binding_row()) outbox_.add_row(*row);
}

bool AccessService::needs_admission(const Route& route,
                                    const HttpRequest& request) const {
  return route.is_audited() ||
         (request.token &&
          (is_revoked(request.token) ||
           (!lease_->is_valid() && needs_current_tokens(route))));
}

void AccessService::admit_request(
    const Route& route, const HttpRequest& request, const Responder& responder,
    const std::function<void(const Responder&)>& handle) {
  if (is_revoked(request.token))
    return responder.send_response(create_unknown_token_response());
  // This node's own clock may be wrong, and so hide the entry from its
  // interval.
  if (route.is_audited() && route.audit == Audit::kBeforeHandler &&
      !twin_.get_cluster_time().ok()) {
    return await_cluster_time(
        [=, this, &route, &request](const absl::Status& status) {
          if (!status.ok()) return responder.send_error(status);
          admit_request(route, request, responder, handle);
        },
        kAuditWriteTimeout);
  }
  std::optional<PendingEntry> pending;
  Responder recording_responder = responder;
  if (route.is_audited()) {
    pending = create_entry(request);
    recording_responder =
        responder.add_status_listener(lifetime_.guard_callback(
            std::bind_front(&AccessService::record_status, this, *pending)));
  }
  const bool tolerates_outage = route.audit == Audit::kDespiteOutage ||
                                route.audit == Audit::kDespiteIsolation;
  // Of the write and the renewal; 0 once the request is decided.
  const auto step_count =
      std::make_shared<int>((pending ? 1 : 0) + (request.token ? 1 : 0));
  const auto decide = [=, this, &route, token = request.token,
                       needs_majority =
                           pending && route.audit == Audit::kDespiteOutage](
                          const absl::Status& status) {
    if (std::exchange(*step_count, 0) == 0) return;
    if (is_revoked(token))
      return recording_responder.send_response(create_unknown_token_response());
    if (needs_majority && !has_current_tokens())
      return confirm_token(route, token, recording_responder, handle);
    if (status.ok() || tolerates_outage) return handle(recording_responder);
    recording_responder.send_error(absl::UnavailableError(
        fmt::format("the control nodes must {} first: {}",
                    pending ? "record the request" : "confirm the token",
                    std::string(status.message()))));
  };
  const auto fail_step = [=, this](const absl::Status& status) {
    if (!tolerates_outage || !pending) return decide(status);
    if (*step_count == 0 || outbox_.has_row(pending->key)) return;
    outbox_.add_row(pending->create_row(), lifetime_.guard_callback([decide] {
      decide(absl::OkStatus());
    }));
  };
  const auto finish_step = [=](const absl::Status& status) {
    if (!status.ok()) return fail_step(status);
    if (*step_count <= 1) return decide(status);
    --*step_count;
  };
  if (tolerates_outage) {
    table_.get_tasks().schedule_timer(
        kMaxAuditWait, [fail_step] { fail_step(absl::OkStatus()); });
  }
  if (pending) write_entry(*pending, kAuditWriteTimeout, finish_step);
  if (request.token) {
    pending ? lease_->renew_lease(finish_step)
            : lease_->await_lease(finish_step);
  }
  if (!tolerates_outage) watch_quorum(step_count, decide);
}

void AccessService::watch_quorum(const std::shared_ptr<int>& step_count,
                                 const StatusCallback& fail) {
  if (*step_count == 0) return;
  if (const absl::Status status = twin_.check_quorum(); !status.ok())
    return fail(status);
  table_.get_tasks().schedule_timer(
      kQuorumPollInterval, [=, this] { watch_quorum(step_count, fail); });
}

void AccessService::confirm_token(
    const Route& route, const SharedToken& token, const Responder& responder,
    const std::function<void(const Responder&)>& handle) {
  lease_->copy_token_row(
      token->sha256, [=, this, &route](const absl::Status& status) {
        if (is_revoked(token))
          return responder.send_response(create_unknown_token_response());
        if (status.ok() || route.expects_isolation()) return handle(responder);
        responder.send_error(absl::UnavailableError(fmt::format(
            "a majority of the control nodes must confirm the token first: {}",
            std::string(status.message()))));
      });
}

void AccessService::await_cluster_time(const StatusCallback& done,
                                       Duration timeout) {
  const absl::Status status = twin_.get_cluster_time().status();
  if (status.ok() || timeout <= 0 || !twin_.check_quorum().ok())
    return done(status);
  table_.get_tasks().schedule_timer(kClusterTimePollInterval, [=, this] {
    await_cluster_time(done, timeout - kClusterTimePollInterval);
  });
}

std::string AccessService::create_unique_key(char prefix) {
  return encode_key(prefix, {incarnation_, ++entry_count_});
}

void AccessService::record_request(const HttpRequest& request, int status) {
  PendingEntry pending = create_entry(request);
  pending.entry.set_status(status);
  outbox_.add_row(pending.create_row());
}

AccessService::PendingEntry AccessService::create_entry(
    const HttpRequest& request) {
  const Time time = twin_.get_cluster_time().value_or(clock_.get_wall_time());
  PendingEntry pending{encode_key(
      kAuditRowPrefix,
      {static_cast<std::uint64_t>(time), incarnation_, ++entry_count_})};
  pb::AuditEntry& entry = pending.entry;
  entry.set_time(time);
  if (request.token) entry.set_token_name(request.token->name);
  entry.set_method(request.method);
  entry.set_path(std::string(cut_audit_text(request.path)));
  entry.set_summary(summarize_request(request));
  entry.set_node(twin_.get_node_index());
  return pending;
}

void AccessService::write_entry(const PendingEntry& pending, Duration timeout,
                                const StatusCallback& done) {
  pb::TableRows rows;
  *rows.add_rows() = pending.create_row();
  table_.forward_rows(rows, timeout, done);
}

void AccessService::record_status(PendingEntry pending, int status) {
  pending.entry.set_status(status);
  if (outbox_.has_row(pending.key))
    return outbox_.add_row(pending.create_row());
  // Clients repeat a request after 503, so an outage would accumulate retries.
  write_entry(pending, status == 503 ? kAuditWriteTimeout : kAuditStatusTimeout,
              [status, entry = pending.entry](const absl::Status& result) {
                if (result.ok() || status == 503) return;
                spdlog::error(
                    "the audit log may lack status={} of {} {} by token={}",
                    status, entry.method(), entry.path(), entry.token_name());
              });
}

}  // namespace twinwarp
