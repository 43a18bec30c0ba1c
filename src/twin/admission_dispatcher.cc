#include "twin/admission_dispatcher.h"

#include <fmt/format.h>

#include <utility>

#include "ingest/batch.h"

namespace twinwarp {

void AdmissionDispatcher::submit_request(pb::AdmitRequest message,
                                         Callback<pb::AdmitReply> reply,
                                         Time now) {
  if (!admit_ && !is_waiting(now)) return reply(refusal_);
  requests_.push_back({std::move(message), std::move(reply)});
  if (admit_) start_attempt(std::prev(requests_.end()));
}

void AdmissionDispatcher::start_epoch(std::uint64_t epoch,
                                      std::uint64_t previous_epoch,
                                      Admit admit) {
  // Another primary may have accepted the same readings since.
  if (previous_epoch != epoch_) refuse_requests(/*includes_unstored=*/false);
  epoch_ = epoch;
  admit_ = std::move(admit);
  for (auto next = requests_.begin(); next != requests_.end();) {
    start_attempt(next++);
  }
}

void AdmissionDispatcher::end_epoch(bool was_active, Time now) {
  // The recovery of the epoch that ends now may have replaced this node's log.
  if (!admit_) refuse_requests(/*includes_unstored=*/false);
  admit_ = nullptr;
  if (was_active) wait_end_time_ = now + kMaxWait;
}

void AdmissionDispatcher::expire_requests(Time now) {
  if (!admit_ && !is_waiting(now)) refuse_requests(/*includes_unstored=*/true);
}

void AdmissionDispatcher::start_attempt(Entry request) {
  if (request->earlier_admissions.empty() && request->message.has_epoch() &&
      request->message.epoch() < epoch_) {
    return send_result(request, absl::FailedPreconditionError(fmt::format(
                                    "epoch={} of the request has ended",
                                    request->message.epoch())));
  }
  admit_(request->message,
         std::bind_front(&AdmissionDispatcher::finish_attempt, this, request));
}

void AdmissionDispatcher::finish_attempt(
    Entry request, absl::StatusOr<pb::AdmitReply> result) {
  if (!result.ok()) return send_result(request, std::move(result));
  std::string& admissions = *result->mutable_admissions();
  std::string& earlier = request->earlier_admissions;
  if (result->is_interrupted()) {
    if (!earlier.empty()) return send_result(request, refusal_);
    earlier = std::move(admissions);
    return;
  }
  constexpr auto kAccepted = static_cast<char>(Admission::kAccepted);
  constexpr auto kDuplicate = static_cast<char>(Admission::kDuplicate);
  for (std::size_t index = 0; index < earlier.size(); ++index) {
    if (earlier[index] == kAccepted && admissions[index] == kDuplicate)
      admissions[index] = kAccepted;
  }
  send_result(request, std::move(result));
}

void AdmissionDispatcher::send_result(Entry request,
                                      absl::StatusOr<pb::AdmitReply> result) {
  // These codes would imply that no reading is stored.
  if (!request->earlier_admissions.empty() &&
      (absl::IsFailedPrecondition(result.status()) ||
       absl::IsResourceExhausted(result.status()))) {
    result = absl::UnavailableError(result.status().message());
  }
  const Callback<pb::AdmitReply> reply = std::move(request->reply);
  requests_.erase(request);
  reply(std::move(result));
}

void AdmissionDispatcher::refuse_requests(bool includes_unstored) {
  for (auto next = requests_.begin(); next != requests_.end();) {
    const auto request = next++;
    if (includes_unstored || !request->earlier_admissions.empty())
      send_result(request, refusal_);
  }
}

}  // namespace twinwarp
