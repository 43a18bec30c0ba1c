#include "node/background_process.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>

#include "base/files.h"
#include "node/cluster_operations.h"

namespace twinwarp {
namespace {

constexpr int kLockDescriptor = 3;

// Runs in the child of fork, so it makes only async-signal-safe calls.
[[noreturn]] void execute_child(char* const* arguments, const char* log_file,
                                const char* lock_file) {
  // Not setsid: Linux schedules each session as a group, in which a low thread
  // priority would not yield to the other nodes on this machine.
  setpgid(0, 0);
  dup2(open("/dev/null", O_RDONLY), STDIN_FILENO);
  dup2(open(log_file, O_WRONLY | O_CREAT | O_APPEND, 0644), STDOUT_FILENO);
  dup2(STDOUT_FILENO, STDERR_FILENO);
  closefrom(kLockDescriptor);
  sigset_t no_signals;
  sigemptyset(&no_signals);
  sigprocmask(SIG_SETMASK, &no_signals, nullptr);
  const struct flock lock = {.l_type = F_WRLCK};
  if (fcntl(open(lock_file, O_WRONLY), F_SETLK, &lock) == 0) {
    execv(arguments[0], arguments);
  }
  _exit(127);
}

}  // namespace

absl::StatusOr<pid_t> start_background_process(
    std::vector<std::string> arguments, const std::filesystem::path& log_file,
    const std::filesystem::path& lock_file) {
  // Only the parent can report an error.
  for (const auto& path : {log_file, lock_file}) {
    TWINWARP_RETURN_IF_ERROR(create_directories_durably(path.parent_path()));
    TWINWARP_RETURN_IF_ERROR(open_file(path, O_WRONLY | O_CREAT).status());
  }
  std::string program = std::filesystem::read_symlink("/proc/self/exe");
  std::vector<char*> pointers = {program.data()};
  for (std::string& argument : arguments) pointers.push_back(argument.data());
  pointers.push_back(nullptr);

  const pid_t child = fork();
  if (child < 0) return get_file_error("start", program);
  if (child == 0) {
    execute_child(pointers.data(), log_file.c_str(), lock_file.c_str());
  }
  while (find_background_process(lock_file) != child &&
         waitpid(child, nullptr, WNOHANG) == 0) {
    usleep(500);
  }
  return child;
}

std::optional<pid_t> find_background_process(
    const std::filesystem::path& lock_file) {
  const auto file = open_file(lock_file, O_RDONLY);
  struct flock lock = {.l_type = F_WRLCK};
  // l_pid is 0 for a holder in another PID namespace.
  if (!file.ok() || fcntl(file->get(), F_GETLK, &lock) != 0 ||
      lock.l_type == F_UNLCK || lock.l_pid <= 0) {
    return std::nullopt;
  }
  return lock.l_pid;
}

absl::Status stop_background_processes(
    std::span<const std::filesystem::path> lock_files) {
  const auto signal_until_exited = [&](int signal, Duration timeout) {
    return retry_until_available(
        [&] {
          absl::Status status;
          for (const std::filesystem::path& lock_file : lock_files) {
            const auto process = find_background_process(lock_file);
            if (!process) continue;
            kill(*process, signal);
            kill(*process, SIGCONT);
            status = absl::UnavailableError(
                fmt::format("process {} is still running", *process));
          }
          return status;
        },
        timeout);
  };
  if (signal_until_exited(SIGTERM, 5 * kSecond).ok()) return absl::OkStatus();
  return signal_until_exited(SIGKILL, kMinute);
}

}  // namespace twinwarp
