#pragma once

#include <condition_variable>
#include <deque>
#include <map>
#include <memory>
#include <mutex>
#include <string>
#include <thread>

#include "connectors/mqtt_session.h"
#include "connectors/warning_log.h"

namespace twinwarp {

// Opens the second connection of the bridge with `options`, and blocks until
// the broker has accepted it. Unless `is_persistent`, the broker deletes the
// session that it has for that connection.
absl::StatusOr<std::unique_ptr<MqttSession>> open_second_connection(
    const MqttOptions& options, bool is_persistent);

// Publishes the refusals and the Sparkplug commands of a bridge. A broker may
// disconnect a client whose message it denies, so this has its own connection
// and thread. Call all methods on one thread.
class OutboundPublisher {
 public:
  OutboundPublisher(const MqttOptions& options, std::string refusal_topic);
  // Blocks until the remaining refusals are published, or the broker fails.
  ~OutboundPublisher();

  void add_refusal(const std::string& topic, const std::string& code,
                   const std::string& text);
  // Replaces an unpublished command with the same topic.
  void add_command(const MqttMessage& command);

  // Starts to publish what has been added.
  void flush_messages();
  // Replaces flush_messages if the broker allows no second connection. Each
  // message gets one attempt.
  absl::Status publish_in_session(MqttSession& session);

 private:
  static constexpr std::size_t kMaxRefusalsPerMessage = 500;

  // The following run on `thread_`.
  void run_until_stopped();
  // Returns false at the end of the run.
  bool wait_for_messages();
  absl::Status open_connection();
  absl::Status publish_commands();
  absl::Status publish_refusals();

  // Requires: `mutex_` is locked.
  MqttMessage create_refusal_message(std::size_t count) const;
  void remove_refusals(std::size_t count);

  const MqttOptions options_;
  const std::string refusal_topic_;
  // Payloads by topic. Not used on `thread_`.
  std::map<std::string, std::string> unflushed_commands_;

  std::unique_ptr<MqttSession> session_;
  WarningLog warnings_;
  // Halved whenever the broker does not accept a message.
  std::size_t max_batch_size_ = kMaxRefusalsPerMessage;
  // Of the first refusal, in messages of its own.
  int failure_count_ = 0;

  // Guards the fields below.
  std::mutex mutex_;
  std::condition_variable condition_;
  // JSON objects.
  std::deque<std::string> refusals_;
  std::size_t flushed_count_ = 0;
  std::size_t refusal_bytes_ = 0;
  std::map<std::string, std::string> payloads_by_command_topic_;
  bool is_stopping_ = false;

  std::thread thread_{&OutboundPublisher::run_until_stopped, this};
};

}  // namespace twinwarp
