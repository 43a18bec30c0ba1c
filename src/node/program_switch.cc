#include "node/program_switch.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <spawn.h>
#include <spdlog/spdlog.h>
#include <sys/auxv.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <cstdlib>

#include "absl/strings/ascii.h"

namespace twinwarp {
namespace {

constexpr char kUpgradeIdVariable[] = "TWINWARP_UPGRADE_ID";
constexpr std::chrono::milliseconds kCheckPollInterval(20);
constexpr std::chrono::minutes kCheckTimeout(5);

std::vector<char*> list_pointers(std::vector<std::string>& texts) {
  std::vector<char*> pointers;
  pointers.reserve(texts.size() + 1);
  for (std::string& text : texts) pointers.push_back(text.data());
  pointers.push_back(nullptr);
  return pointers;
}

std::string get_descriptor_path(const FileDescriptor& file) {
  return fmt::format("/proc/self/fd/{}", file.get());
}

}  // namespace

struct ProgramSwitch::Check {
  std::uint64_t id = 0;
  Callback<std::string> done;
  boost::asio::steady_timer timer;
  std::chrono::steady_clock::time_point deadline =
      std::chrono::steady_clock::now() + kCheckTimeout;
  FileDescriptor output{memfd_create("output", MFD_CLOEXEC)};
  FileDescriptor errors{memfd_create("errors", MFD_CLOEXEC)};
  pid_t process_id = 0;
};

ProgramSwitch::ProgramSwitch(std::vector<std::string> arguments)
    : command_(std::move(arguments)),
      first_own_descriptor_(FileDescriptor(dup(STDERR_FILENO)).get()) {
  // Unlike /proc/self/exe, this is the path before symbolic links are resolved.
  // NOLINTNEXTLINE(performance-no-int-to-ptr)
  const auto* const path = reinterpret_cast<const char*>(getauxval(AT_EXECFN));
  command_.insert(command_.begin(), std::filesystem::absolute(path));
  if (const char* const id = secure_getenv(kUpgradeIdVariable))
    upgrade_id_ = std::strtoull(id, nullptr, 10);
}

bool ProgramSwitch::has_peer_with_other_release() const {
  // A node without a quorum connects to the voters much more often.
  constexpr std::chrono::seconds kMismatchLifetime(10);
  return mismatch_time_ &&
         std::chrono::steady_clock::now() - *mismatch_time_ < kMismatchLifetime;
}

bool ProgramSwitch::is_installed_program_running() const {
  std::error_code ignored;
  return std::filesystem::equivalent("/proc/self/exe", command_[0], ignored);
}

void ProgramSwitch::check_installed_program(boost::asio::io_context& io_context,
                                            std::uint64_t id,
                                            std::string_view genesis,
                                            Callback<std::string> done) {
  spdlog::info("checking the installed program {}", command_[0]);
  const auto check = std::make_shared<Check>(
      Check{id, std::move(done), boost::asio::steady_timer(io_context)});
  if (const absl::Status status = start_check(*check, genesis); !status.ok())
    return check->done(status);
  poll_check(check);
}

absl::Status ProgramSwitch::start_check(Check& check,
                                        std::string_view genesis) const {
  const FileDescriptor input(memfd_create("genesis", MFD_CLOEXEC));
  if (pwrite(input.get(), genesis.data(), genesis.size(), 0) !=
      std::ssize(genesis)) {
    return get_file_error("write", "the input of the check");
  }
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, input.get(), STDIN_FILENO);
  posix_spawn_file_actions_adddup2(&actions, check.output.get(), STDOUT_FILENO);
  posix_spawn_file_actions_adddup2(&actions, check.errors.get(), STDERR_FILENO);
  posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
  std::vector<std::string> command = command_;
  command.emplace_back("--check");
  const int error =
      posix_spawn(&check.process_id, command[0].c_str(), &actions, nullptr,
                  list_pointers(command).data(), environ);
  posix_spawn_file_actions_destroy(&actions);
  if (error == 0) return absl::OkStatus();
  return absl::AlreadyExistsError(
      fmt::format("cannot start {}: {}", command[0],
                  std::generic_category().message(error)));
}

void ProgramSwitch::poll_check(const std::shared_ptr<Check>& check) {
  int status = 0;
  if (waitpid(check->process_id, &status, WNOHANG) == 0) {
    if (std::chrono::steady_clock::now() > check->deadline)
      kill(check->process_id, SIGKILL);
    check->timer.expires_after(kCheckPollInterval);
    return check->timer.async_wait([this, check](auto) { poll_check(check); });
  }
  if (status == 0) {
    checked_id_ = check->id;
    return check->done(read_file(get_descriptor_path(check->output)));
  }
  std::string errors =
      read_file(get_descriptor_path(check->errors)).value_or("");
  absl::StripAsciiWhitespace(&errors);
  check->done(absl::AlreadyExistsError(fmt::format(
      "the check of {} has ended with {} {}: {:.2000}", command_[0],
      WIFEXITED(status) ? "status" : "signal",
      WIFEXITED(status) ? WEXITSTATUS(status) : WTERMSIG(status), errors)));
}

// To the storage this is a crash, which loses nothing that was acknowledged.
void ProgramSwitch::switch_program(std::uint64_t id) {
  if (!is_checked(id)) return;
  spdlog::info("switching to the installed program {}", command_[0]);
  spdlog::default_logger()->flush();
  const std::string prefix = fmt::format("{}=", kUpgradeIdVariable);
  std::vector<std::string> environment = {prefix + std::to_string(id)};
  for (char** entry = environ; *entry != nullptr; ++entry) {
    if (!std::string_view(*entry).starts_with(prefix))
      environment.emplace_back(*entry);
  }
  close_range(first_own_descriptor_, ~0U, CLOSE_RANGE_CLOEXEC);
  prctl(PR_SET_THP_DISABLE, 0, 0, 0, 0);
  execve(command_[0].c_str(), list_pointers(command_).data(),
         list_pointers(environment).data());
  spdlog::error("{}", get_file_error("execute", command_[0]).ToString());
}

}  // namespace twinwarp
