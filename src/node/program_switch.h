#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/steady_timer.hpp>
#include <chrono>
#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/files.h"
#include "base/status.h"

namespace twinwarp {

// Replaces a node's process by the program that is now installed at its path.
// The process keeps its ID, so its supervisor notices nothing. See
// journal/upgrade.md.
class ProgramSwitch {
 public:
  // `arguments` follow the program's name. Must be constructed before the
  // process opens a file that the next program should not inherit.
  explicit ProgramSwitch(std::vector<std::string> arguments);

  // Of the upgrade that has started this program, or 0.
  std::uint64_t get_upgrade_id() const { return upgrade_id_; }
  bool is_installed_program_running() const;

  // For a connection that has failed because the two nodes' releases differ.
  void record_other_release() {
    mismatch_time_ = std::chrono::steady_clock::now();
  }
  bool has_peer_with_other_release() const;

  // Runs the installed program with --check and `genesis` as its input, and
  // passes its output to `done`. If it succeeds, switch_program accepts `id`.
  void check_installed_program(boost::asio::io_context& io_context,
                               std::uint64_t id, std::string_view genesis,
                               Callback<std::string> done);

  bool is_checked(std::uint64_t id) const {
    return id != 0 && id == checked_id_;
  }
  // Does nothing unless is_checked(id). Returns only if it has failed.
  void switch_program(std::uint64_t id);

 private:
  struct Check;

  absl::Status start_check(Check& check, std::string_view genesis) const;
  void poll_check(const std::shared_ptr<Check>& check);

  // The first is the program's path.
  std::vector<std::string> command_;
  // The process has inherited those below it.
  int first_own_descriptor_;
  std::uint64_t upgrade_id_ = 0;
  std::uint64_t checked_id_ = 0;
  std::optional<std::chrono::steady_clock::time_point> mismatch_time_;
};

}  // namespace twinwarp
