#include "folder.h"

#include <filesystem>

namespace layerfold {

namespace fs = std::filesystem;

std::shared_ptr<File> Folder::verified(const std::string& name) {
    if (!verified_.count(name)) verified_.emplace(name, File::verified(path_, name, cancellation_));
    return verified_.at(name);
}

std::string Folder::text_of(const std::string& name) {
    auto file = verified(name);
    return file->read(file->size_bytes(), 0);
}

bool Folder::is_whole(const std::string& name) try {
    return bool(verified(name));
} catch (const Failure& failure) {
    if (failure.status != LF_DAMAGED && failure.status != LF_DISK) throw;
    return false;
}

uint64_t Folder::held_bytes(const std::string& name) const {
    std::error_code error;
    uint64_t size_bytes = fs::file_size(path_of(name), error);
    return error ? 0 : size_bytes;
}

Names Folder::names() const {
    Names found;
    std::error_code ignored;
    for (const auto& entry : fs::directory_iterator(path_, ignored)) found.insert(entry.path().filename());
    return found;
}

void Folder::remove(const std::string& name) {
    std::error_code ignored;
    fs::remove_all(path_of(name), ignored);
    verified_.erase(name);
}

void Folder::keep_only(const Names& wanted) {
    for (const std::string& name : names())
        if (!wanted.count(name)) remove(name);
}

}  // namespace layerfold
