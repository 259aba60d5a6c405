#include "file.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstdlib>
#include <system_error>
#include <vector>

#include "blake3.h"
#include "failure.h"

namespace layerfold {
namespace {

constexpr size_t HASH_DIGITS = 64, PIECE_BYTES = 1 << 17;
constexpr char UNREADABLE[] = ".unreadable";

Failure system_failure(lf_status status, const char* verb, const std::string& name) {
    int error = errno;
    std::string cause = std::generic_category().message(error);
    Failure failure(status, std::string("cannot ") + verb + " " + name + ": " + cause);
    return failure.error = error, failure;
}

std::string folder_of(const std::string& path) {
    size_t slash = path.rfind('/');
    return slash == path.npos ? "." : path.substr(0, slash + 1);
}

}  // namespace

bool is_hashed_name(const std::string& name) {
    return name.size() > HASH_DIGITS + 1 && name.size() < 256 && name[name.size() - HASH_DIGITS - 1] == '.' &&
           name.find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789.-") == name.npos;
}

void read_replaceable(const std::string& path, const std::function<void()>& read) {
    std::string mark = path + UNREADABLE;
    try {
        read();
    } catch (const Failure& failure) {
        if (!is_bad_block(failure)) throw;
        if (!unlink(mark.c_str())) throw Failure(LF_DAMAGED, failure.what());
        File::cut_to(mark, 0);
        throw;
    }
    unlink(mark.c_str());
}

std::shared_ptr<File> File::verified(const std::string& folder, const std::string& name,
                                     const Cancellation& cancellation) {
    require(is_hashed_name(name), LF_UNUSABLE, "a file's name must be plain, and end in its hash");
    std::string path = folder + "/" + name;
    int descriptor =
        open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK);  // A pipe would wait for a writer.
    if (descriptor < 0) throw system_failure(errno == ENOENT ? LF_DAMAGED : LF_DISK, "open", name);
    auto file = std::make_shared<File>(descriptor, name);
    Blake3 hasher;
    std::vector<uint8_t> piece(PIECE_BYTES);
    for (uint64_t offset = 0, size = file->size_bytes();; offset += PIECE_BYTES) {
        cancellation.check();
        size_t count = std::min<uint64_t>(PIECE_BYTES, size - offset);
        file->read(piece.data(), count, offset);
        if (offset + count < size) {
            hasher.add_chunks(piece.data(), count);
            continue;
        }
        require(hasher.finish(piece.data(), count) == name.substr(name.size() - HASH_DIGITS), LF_DAMAGED,
                name + " is damaged: its bytes do not have the hash in its name");
        return file;
    }
}

std::shared_ptr<File> File::if_there(const std::string& path) {
    int descriptor = open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK);
    if (descriptor < 0 && errno != ENOENT) throw system_failure(LF_DISK, "open", path);
    return descriptor < 0 ? nullptr : std::make_shared<File>(descriptor, path);
}

std::shared_ptr<File> File::cut_to(const std::string& path, uint64_t size_bytes) {
    int descriptor = open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC | O_NONBLOCK, 0600);
    if (descriptor < 0) throw system_failure(LF_DISK, "create", path);
    auto file = std::make_shared<File>(descriptor, path);
    if (ftruncate(descriptor, size_bytes)) throw system_failure(LF_DISK, "write", path);
    return file;
}

std::shared_ptr<File> File::locked(const std::string& path) {
    auto file = cut_to(path, 0);
    if (!flock(file->descriptor_, LOCK_EX | LOCK_NB)) return file;
    if (errno != EWOULDBLOCK) throw system_failure(LF_DISK, "lock", path);
    throw Failure(LF_BUSY, "another call is using the folder");
}

std::shared_ptr<File> File::scratch(const std::string& beside) {
    std::string path =
        beside + ".scratch";  // One name, so that a kill just here leaves one empty file at most.
    unlink(path.c_str());
    int descriptor = open(path.c_str(), O_RDWR | O_CREAT | O_EXCL | O_CLOEXEC, 0600);
    if (descriptor < 0) throw system_failure(LF_DISK, "create", path);
    unlink(path.c_str());
    return std::make_shared<File>(descriptor, path);
}

void File::replace(const std::string& path, const std::function<void(File&)>& write) {
    std::string partial = path + ".partial";
    unlink(partial.c_str());
    File file(open(partial.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600), partial);
    if (file.descriptor_ < 0) throw system_failure(LF_DISK, "create", partial);
    try {
        write(file);
        if (fsync(file.descriptor_)) throw system_failure(LF_DISK, "write", partial);
        if (rename(partial.c_str(), path.c_str())) throw system_failure(LF_DISK, "create", path);
    } catch (...) {
        unlink(partial.c_str());
        throw;
    }
    unlink((path + UNREADABLE).c_str());
    sync(folder_of(path));
}

void File::sync(const std::string& path) {
    File file(open(path.c_str(), O_RDONLY | O_CLOEXEC), path);
    if (file.descriptor_ < 0 || (fsync(file.descriptor_) && errno != EINVAL))
        throw system_failure(LF_DISK, "sync", path);
}

File::File(int descriptor, std::string name) : descriptor_(descriptor), name_(std::move(name)) {}

File::~File() {
    if (descriptor_ >= 0) close(descriptor_);
}

uint64_t File::size_bytes() const {
    struct stat facts;
    if (fstat(descriptor_, &facts)) throw system_failure(LF_DISK, "read", name_);
    require(S_ISREG(facts.st_mode), LF_DAMAGED, name_ + " is not a file");
    return facts.st_size;
}

void File::read(void* to, size_t size_bytes, uint64_t offset) const {
    for (size_t done = 0; done < size_bytes;) {
        ssize_t count = pread(descriptor_, static_cast<char*>(to) + done, size_bytes - done, offset + done);
        if (count == 0) throw Failure(LF_DAMAGED, name_ + " was cut short while it was in use");
        if (count < 0 && errno != EINTR) throw system_failure(LF_DISK, "read", name_);
        done += std::max<ssize_t>(count, 0);
    }
}

std::string File::read(uint64_t size_bytes, uint64_t offset) const {
    constexpr uint64_t MOST_BYTES = 64 << 20;
    require(size_bytes <= MOST_BYTES, LF_UNUSABLE, name_ + " has a part of over 64 MiB that is not weights");
    std::string text(size_bytes, 0);
    read(text.data(), text.size(), offset);
    return text;
}

void File::write(const void* from, size_t size_bytes, uint64_t offset) {
    for (size_t done = 0; done < size_bytes;) {
        ssize_t count =
            pwrite(descriptor_, static_cast<const char*>(from) + done, size_bytes - done, offset + done);
        if (count == 0) errno = ENOSPC;
        if (count <= 0 && errno != EINTR) throw system_failure(LF_DISK, "write", name_);
        done += std::max<ssize_t>(count, 0);
    }
}

}  // namespace layerfold
