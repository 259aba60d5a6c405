// Files are read and written by offset, and never mapped: a mapped file that shrinks kills the app.
#pragma once
#include <cstdint>
#include <functional>
#include <memory>
#include <string>

#include "failure.h"

namespace layerfold {

/// Whether it is plain, and ends in "." and a hash.
bool is_hashed_name(const std::string& name);

/// Runs `read` on a file that the phone can do without. A bad block is LF_DISK once, since it may pass, and
/// LF_DAMAGED if the next read meets it too.
void read_replaceable(const std::string& path, const std::function<void()>& read);

class File {
  public:
    /// Opens a download, whose name ends in "." and the hash of its bytes, and checks that.
    static std::shared_ptr<File> verified(const std::string& folder, const std::string& name,
                                          const Cancellation&);
    /// To read. Null if there is none.
    static std::shared_ptr<File> if_there(const std::string& path);
    /// To write, after the start that it has.
    static std::shared_ptr<File> cut_to(const std::string& path, uint64_t size_bytes);
    /// Until it is closed, or the app ends.
    static std::shared_ptr<File> locked(const std::string& path);
    /// It has no name, so nothing is left of it when the app is killed.
    static std::shared_ptr<File> scratch(const std::string& beside);
    /// `path` gets all that `write` writes, on the disk, or stays as it was.
    static void replace(const std::string& path, const std::function<void(File&)>& write);
    /// Of a file or a folder.
    static void sync(const std::string& path);

    File(int descriptor, std::string name);
    File(const File&) = delete;
    ~File();

    const std::string& name() const { return name_; }
    uint64_t size_bytes() const;
    void read(void* to, size_t size_bytes, uint64_t offset) const;
    std::string read(uint64_t size_bytes, uint64_t offset) const;
    void write(const void* from, size_t size_bytes, uint64_t offset);

  private:
    int descriptor_;
    std::string name_;
};

}  // namespace layerfold
