// Downloads under their own names: whole files, and the starts of cut ones. None is trusted before it is
// hashed. A file that cannot be read may be sound and in use, so it stays until a new copy is whole.
#pragma once
#include <map>
#include <set>

#include "file.h"

namespace layerfold {

using Names = std::set<std::string>;

class Folder {
  public:
    Folder(std::string path, const Cancellation& cancellation)
        : path_(std::move(path)), cancellation_(cancellation) {}

    std::string path_of(const std::string& name) const { return path_ + "/" + entry_of(name); }
    /// A file is hashed once in this object's life.
    std::shared_ptr<File> verified(const std::string& name);
    std::string text_of(const std::string& name);
    bool is_whole(const std::string& name);
    bool lacks(const std::string& name) const;
    uint64_t held_bytes(const std::string& name) const;
    Names names() const;
    void remove(const std::string& name);
    void keep_only(const Names& wanted);

  private:
    std::string entry_of(const std::string& name) const;

    std::string path_;
    const Cancellation& cancellation_;
    std::map<std::string, std::shared_ptr<File>> verified_;
    Names unreadable_;
};

}  // namespace layerfold
