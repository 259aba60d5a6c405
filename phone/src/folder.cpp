#include "folder.h"

#include <filesystem>

namespace layerfold {

namespace fs = std::filesystem;

constexpr std::string_view NEW_COPY = "new.";

std::string Folder::entry_of(const std::string& name) const {
    return unreadable_.count(name) ? std::string(NEW_COPY) + name : name;
}

std::shared_ptr<File> Folder::verified(const std::string& name) {
    if (verified_.count(name)) return verified_.at(name);
    auto file = File::verified(path_, entry_of(name), cancellation_);
    std::string copy = path_ + "/" + std::string(NEW_COPY) + name;
    std::error_code error;
    if (unreadable_.erase(name)) {
        fs::rename(copy, path_of(name), error);
        require(!error, LF_DISK, "cannot replace " + name + ": " + error.message());
    } else {
        fs::remove(copy, error);
    }
    return verified_[name] = file;
}

std::string Folder::text_of(const std::string& name) {
    auto file = verified(name);
    return file->read(file->size_bytes(), 0);
}

bool Folder::is_whole(const std::string& name) try {
    return bool(verified(name));
} catch (const Failure& failure) {
    if (failure.status == LF_DAMAGED) return false;
    if (failure.status != LF_DISK || !failure.error) throw;
    if (unreadable_.insert(name).second) return is_whole(name);
    if (is_bad_block(failure)) remove(name);  // The new copy.
    throw;
}

bool Folder::lacks(const std::string& name) const {
    std::error_code error;
    return !fs::exists(path_of(name), error) && !error;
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
        if (!wanted.count(name.substr(name.rfind(NEW_COPY, 0) ? 0 : NEW_COPY.size()))) remove(name);
}

}  // namespace layerfold
