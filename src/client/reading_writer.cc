#include "client/reading_writer.h"

#include <fmt/format.h>

#include <algorithm>
#include <chrono>
#include <iterator>
#include <map>
#include <utility>

namespace twinwarp {
namespace {

constexpr Duration kTargetRoundLatency = kSecond;
constexpr std::chrono::seconds kArchiveRetryDelay(1);

bool is_earlier(const OutgoingReading& left, const OutgoingReading& right) {
  return left.reading.time < right.reading.time;
}

std::string encode_batch(std::string_view source, std::optional<Time> watermark,
                         bool resends_late_states,
                         std::span<const OutgoingReading> readings) {
  constexpr std::size_t kTypicalReadingBytes = 100;
  std::string body = R"({"source":)";
  body.reserve((readings.size() + 1) * kTypicalReadingBytes);
  append_json_string(body, source);
  if (watermark) {
    body += R"(,"watermark":)";
    body += std::to_string(*watermark);
  }
  if (resends_late_states) body += R"(,"resend_late":true)";
  body += R"(,"readings":[)";
  for (const OutgoingReading& entry : readings) {
    append_reading_json(body, entry.reading);
    body += ',';
  }
  if (!readings.empty()) body.pop_back();
  body += "]}";
  return body;
}

}  // namespace

ReadingWriter::ReadingWriter(ClusterClient& client, std::string source,
                             ResultHandler handle_result)
    : client_(client),
      source_(std::move(source)),
      handle_result_(std::move(handle_result)) {}

void ReadingWriter::add_reading(OutgoingReading reading) {
  buffer_.push_back(std::move(reading));
}

void ReadingWriter::flush_readings(std::optional<Time> watermark) {
  if (watermark) watermark_ = watermark;
  is_flush_due_ |= watermark.has_value() || !buffer_.empty();
  if (!is_round_due()) return;
  undecided_request_count_ == 0 ? start_round() : send_watermark_ahead();
}

void ReadingWriter::send_watermark_ahead() {
  const auto now = std::chrono::steady_clock::now();
  std::size_t reading_count = buffer_.size();
  for (const Request& request : requests_)
    reading_count += request.readings.size();
  if (watermark_ <= sent_watermark_ || reading_count > kFirstRoundSize ||
      (now - last_send_time_).count() < client_.get_standby_delay()) {
    return;
  }
  last_send_time_ = now;
  std::vector<OutgoingReading> readings;
  // The verdict on a late reading waits for a commit, and for the archive. A
  // withdrawn watermark makes no reading late.
  const auto is_timely = [this](const OutgoingReading& entry) {
    return entry.reading.time > decided_watermark_ ||
           sent_watermark_ < decided_watermark_;
  };
  for (const Request& request : requests_)
    std::ranges::copy_if(request.readings, std::back_inserter(readings),
                         is_timely);
  std::ranges::copy(buffer_, std::back_inserter(readings));
  // Its response is ignored, so only the rounds may cause resends.
  ClientRequest message =
      create_message(readings, watermark_, /*resends_late_states=*/false);
  mark_as_copy(message);
  watermark_request_ =
      client_.send_to_primary(last_endpoint_, std::move(message),
                              [](const absl::StatusOr<ClientResponse>&) {});
}

void ReadingWriter::wait_until_idle(StatusCallback done) {
  if (is_idle()) return done(status_);
  idle_callbacks_.push_back(std::move(done));
}

void ReadingWriter::close_source(StatusCallback done) {
  flush_readings(std::nullopt);
  wait_until_idle([this, done = std::move(done)](const absl::Status& status) {
    if (!status.ok() || !watermark_) return done(status);
    close_request_ = client_.send_until_decided(
        last_endpoint_,
        {.method = "DELETE",
         .target = "/v1/sources/" + encode_url_component(source_)},
        [done](const absl::StatusOr<ClientResponse>& response) {
          done(response.ok() ? convert_to_status(*response)
                             : response.status());
        });
  });
}

void ReadingWriter::start_round() {
  if (requests_.empty()) last_endpoint_ = client_.choose_endpoint();
  for (; is_retry_due() && buffer_.size() < round_size_;
       unarchived_readings_.pop_front()) {
    buffer_.push_back(std::move(unarchived_readings_.front()));
  }
  partition_by_primary(take_oldest_readings());

  if (watermark_) {
    sent_watermark_ = std::min(*watermark_, find_watermark_limit());
  }
  std::optional<Time> watermark = sent_watermark_;
  is_flush_due_ = !buffer_.empty() || watermark != watermark_;

  undecided_request_count_ = requests_.size();
  last_send_time_ = std::chrono::steady_clock::now();
  last_endpoint_ = requests_.front().endpoint;
  for (Request& request : requests_) {
    send_request(request, std::exchange(watermark, std::nullopt));
  }
}

Time ReadingWriter::find_watermark_limit() const {
  // Readings at or before a sent watermark are late already, and must not keep
  // the watermark from advancing.
  const Time late_time = sent_watermark_.value_or(kMinTime);
  const auto oldest = std::partition_point(
      buffer_.begin(), buffer_.end(), [&](const OutgoingReading& entry) {
        return entry.reading.time <= late_time;
      });
  Time limit = oldest == buffer_.end() ? kMaxTime : oldest->reading.time - 1;
  for (const Request& request : std::span(requests_).subspan(1)) {
    for (const OutgoingReading& entry : request.readings) {
      if (entry.reading.time > late_time) {
        limit = std::min(limit, entry.reading.time - 1);
      }
    }
  }
  return limit;
}

std::vector<OutgoingReading> ReadingWriter::take_oldest_readings() {
  // The cluster also takes less time for readings that are in order.
  const auto unsorted =
      buffer_.begin() + static_cast<std::ptrdiff_t>(sorted_count_);
  std::stable_sort(unsorted, buffer_.end(), is_earlier);
  if (unsorted != buffer_.end()) {
    // Most new readings are later than the whole backlog.
    std::inplace_merge(
        std::upper_bound(buffer_.begin(), unsorted, *unsorted, is_earlier),
        unsorted, buffer_.end(), is_earlier);
  }
  const auto end = buffer_.begin() + static_cast<std::ptrdiff_t>(
                                         std::min(buffer_.size(), round_size_));
  std::vector<OutgoingReading> readings(
      std::make_move_iterator(buffer_.begin()), std::make_move_iterator(end));
  buffer_.erase(buffer_.begin(), end);
  sorted_count_ = buffer_.size();
  return readings;
}

void ReadingWriter::partition_by_primary(
    std::vector<OutgoingReading> readings) {
  std::vector<ClusterClient::Endpoint> primaries;
  primaries.reserve(readings.size());
  std::map<ClusterClient::Endpoint, std::size_t> counts{{last_endpoint_, 0}};
  for (const OutgoingReading& entry : readings) {
    ++counts[primaries.emplace_back(
        entry.lp ? client_.find_lp_primary(*entry.lp)
                 : client_.find_primary(entry.reading.sensor))];
  }
  const ClusterClient::Endpoint main_endpoint =
      std::max_element(counts.begin(), counts.end(),
                       [](const auto& left, const auto& right) {
                         return left.second < right.second;
                       })
          ->first;

  requests_.clear();
  requests_.push_back({.endpoint = main_endpoint});
  if (counts[main_endpoint] == readings.size()) {
    requests_.front().readings = std::move(readings);
    return;
  }
  std::map<ClusterClient::Endpoint, std::size_t> open_requests{
      {main_endpoint, 0}};
  for (std::size_t index = 0; index < readings.size(); ++index) {
    const ClusterClient::Endpoint endpoint =
        counts[primaries[index]] >= kMinDirectRequestSize ? primaries[index]
                                                          : main_endpoint;
    const auto [open_request, is_new] = open_requests.try_emplace(endpoint);
    if (is_new) {
      open_request->second = requests_.size();
      requests_.push_back({.endpoint = endpoint});
    }
    requests_[open_request->second].readings.push_back(
        std::move(readings[index]));
  }
}

ClientRequest ReadingWriter::create_message(
    std::span<const OutgoingReading> readings, std::optional<Time> watermark,
    bool resends_late_states) const {
  ClientRequest message{
      .method = "POST",
      .target = "/v1/readings",
      .body = encode_batch(source_, watermark, resends_late_states, readings),
      .allows_compression = true};
  if (watermark_) {
    // The commit point may wait for the watermark, however new the readings
    // are.
    Time oldest_time =
        watermark ? decided_watermark_.value_or(*watermark) : kMaxTime;
    for (const OutgoingReading& entry : readings) {
      oldest_time = std::min(oldest_time, entry.reading.time);
    }
    message.headers = {{"Twinwarp-Source", encode_url_component(source_)},
                       {"Twinwarp-Oldest-Time", std::to_string(oldest_time)}};
  }
  return message;
}

void ReadingWriter::send_request(Request& request,
                                 std::optional<Time> watermark) {
  const auto rest = std::span(request.readings).subspan(request.decided_count);
  const auto part = rest.first(std::min(rest.size(), max_request_size_));
  const bool is_last = part.size() == rest.size();
  request.pending = client_.send_to_primary(
      request.endpoint,
      create_message(part, is_last ? watermark : std::nullopt,
                     resends_late_states_),
      [this, &request, part, is_last, watermark,
       start_time = std::chrono::steady_clock::now()](
          const absl::StatusOr<ClientResponse>& response) {
        if (response.ok() && response->status == 413 && part.size() > 1) {
          max_request_size_ = std::min(max_request_size_, part.size() / 2);
          return send_request(request, watermark);
        }
        const auto latency = std::chrono::steady_clock::now() - start_time;
        round_latency_ = latency.count();
        status_.Update(response.ok()
                           ? handle_response(part, *response, latency.count())
                           : response.status());
        request.decided_count += part.size();
        if (!is_last && status_.ok()) return send_request(request, watermark);
        if (--undecided_request_count_ == 0) finish_round();
      });
}

// An overloaded cluster is then not sent what it would only queue and refuse.
void ReadingWriter::adapt_round_size() {
  if (round_latency_ > kTargetRoundLatency) {
    round_size_ = std::max(round_size_ / 2, kMinRoundSize);
  } else if (round_latency_ < kTargetRoundLatency / 2 && sorted_count_ > 0) {
    round_size_ = std::min(round_size_ * 2, kMaxRoundSize);
  }
}

void ReadingWriter::finish_round() {
  if (status_.ok()) decided_watermark_ = sent_watermark_;
  watermark_request_.reset();
  if (unarchived_readings_.empty() && sorted_count_ == 0)
    reported_resends_.clear();
  adapt_round_size();
  if (is_round_due()) return start_round();
  if (!is_idle()) return;
  for (const StatusCallback& done : std::exchange(idle_callbacks_, {})) {
    done(status_);
  }
}

absl::Status ReadingWriter::handle_response(
    std::span<const OutgoingReading> readings, const ClientResponse& response,
    Duration latency) {
  if (response.status != 422) {
    TWINWARP_RETURN_IF_ERROR(convert_to_status(response));
  }
  WriteResult result{.readings = readings, .latency = latency};
  std::vector<std::size_t> unarchived_indexes;
  bool is_valid = true;
  try {
    const simdjson::dom::element body = parser_.parse(response.body);
    result.accepted_count = body["accepted"];
    result.duplicate_count = body["duplicates"];
    for (const simdjson::dom::element refusal : body["refused"]) {
      result.refusals.push_back(
          {std::uint64_t(refusal["index"]),
           std::string(std::string_view(refusal["code"])),
           std::string(std::string_view(refusal["message"]))});
      is_valid &= result.refusals.back().index < readings.size();
      if (bool is_archived = true;
          !refusal["archived"].get(is_archived) && !is_archived) {
        unarchived_indexes.push_back(result.refusals.back().index);
      }
    }
    if (simdjson::dom::array resends; !body["resent"].get(resends)) {
      for (const simdjson::dom::element resend : resends) {
        const std::uint64_t index = resend["index"];
        const absl::StatusOr<Time> time = parse_time_json(resend["time"]);
        is_valid &= index < readings.size() && time.ok();
        if (!is_valid) break;
        const auto sequence =
            static_cast<std::uint32_t>(std::uint64_t(resend["sequence"]));
        const std::tuple<Time, std::uint32_t, std::string> identity(
            *time, sequence, readings[index].reading.sensor);
        const bool is_reported =
            std::ranges::binary_search(unarchived_indexes, index)
                ? !reported_resends_.insert(identity).second
                : reported_resends_.erase(identity) > 0;
        if (is_reported) continue;
        NamedReading& reading =
            result.resends.emplace_back(readings[index]).reading;
        if (reading.value.get_type() == Value::Type::kBadQuality) {
          reading.value = reading.value.with_original_time(reading.time);
        }
        reading.time = *time;
        reading.sequence = sequence;
      }
    }
  } catch (const simdjson::simdjson_error&) {
    is_valid = false;
  }
  if (!is_valid ||
      result.accepted_count + result.duplicate_count + result.refusals.size() !=
          readings.size()) {
    return absl::InternalError(fmt::format(
        "the response to POST /v1/readings does not account for all {} "
        "readings: {:.200}",
        readings.size(), response.body));
  }
  unarchived_indexes.empty()
      ? handle_result_(result)
      : defer_unarchived_readings(std::move(result), unarchived_indexes);
  return absl::OkStatus();
}

void ReadingWriter::defer_unarchived_readings(
    WriteResult result, const std::vector<std::size_t>& unarchived_indexes) {
  if (!std::exchange(is_retry_delayed_, true)) {
    retry_timer_.expires_after(kArchiveRetryDelay);
    retry_timer_.async_wait(lifetime_.guard_callback([this](auto /*error*/) {
      is_retry_delayed_ = false;
      flush_readings(std::nullopt);
    }));
  }
  const auto is_unarchived = [&](std::size_t index) {
    return std::ranges::binary_search(unarchived_indexes, index);
  };
  std::vector<OutgoingReading> decided_readings;
  for (std::size_t index = 0; index < result.readings.size(); ++index) {
    if (!is_unarchived(index))
      decided_readings.push_back(result.readings[index]);
  }
  for (const WriteRefusal& refusal : result.refusals) {
    if (!is_unarchived(refusal.index)) continue;
    unarchived_readings_.push_back(result.readings[refusal.index]);
    if (handle_deferral_)
      handle_deferral_(unarchived_readings_.back(), refusal);
  }
  std::erase_if(result.refusals, [&](const WriteRefusal& refusal) {
    return is_unarchived(refusal.index);
  });
  for (WriteRefusal& refusal : result.refusals) {
    refusal.index -=
        std::ranges::lower_bound(unarchived_indexes, refusal.index) -
        unarchived_indexes.begin();
  }
  result.readings = decided_readings;
  handle_result_(result);
}

}  // namespace twinwarp
