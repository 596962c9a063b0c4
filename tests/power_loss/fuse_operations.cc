#include "power_loss/fuse_operations.h"

#include <fcntl.h>
#include <linux/falloc.h>
#include <unistd.h>

#include <climits>
#include <cstdio>
#include <ctime>
#include <optional>

namespace tallydb::power_loss {
namespace {

constexpr size_t kBlockSizeBytes = 4096;
constexpr size_t kStatBlockSizeBytes = 512;

Disk& GetDisk(fuse_req_t request) { return *static_cast<Disk*>(fuse_req_userdata(request)); }

InodePointer GetInode(fuse_req_t request, fuse_ino_t number) {
  return GetDisk(request).references.at(number).inode;
}

InodePointer FindChild(const Inode& directory, const char* name) {
  const auto entry = directory.entries.find(name);
  return entry == directory.entries.end() ? nullptr : entry->second;
}

std::string GetChildPath(const Inode& directory, const char* name) {
  return directory.path.empty() ? name : directory.path + "/" + name;
}

struct stat GetAttributes(const Inode& inode) {
  struct stat attributes {};
  attributes.st_ino = inode.number;
  attributes.st_mode = inode.mode;
  attributes.st_nlink = inode.link_count;
  attributes.st_uid = geteuid();
  attributes.st_gid = getegid();
  attributes.st_size = static_cast<off_t>(inode.data.GetSize());
  attributes.st_blksize = kBlockSizeBytes;
  attributes.st_blocks = attributes.st_size / kStatBlockSizeBytes;
  attributes.st_atim = attributes.st_mtim = attributes.st_ctim = inode.modification_time;
  return attributes;
}

// Replies to a lookup or, with `file`, to a create.
void ReplyEntry(fuse_req_t request, const InodePointer& inode,
                const fuse_file_info* file = nullptr) {
  Disk::KernelReference& reference = GetDisk(request).references[inode->number];
  reference.inode = inode;
  ++reference.lookup_count;
  const fuse_entry_param entry{.ino = inode->number, .attr = GetAttributes(*inode)};
  file != nullptr ? fuse_reply_create(request, &entry, file) : fuse_reply_entry(request, &entry);
}

void ReplyError(fuse_req_t request, int error_number) { fuse_reply_err(request, error_number); }

// Passes a request through the fault rules. `reply` and `fail` default to a plain error number.
void Submit(fuse_req_t request, std::string_view operation, const std::string& path,
            Request steps) {
  if (!steps.reply) steps.reply = [request] { ReplyError(request, 0); };
  if (!steps.fail) steps.fail = [request](int error_number) { ReplyError(request, error_number); };
  GetDisk(request).faults.Submit(operation, path, std::move(steps));
}

absl::AnyInvocable<void()> BindChanges(fuse_req_t request, std::vector<EntryChange> changes) {
  return [&tree = GetDisk(request).tree, changes = std::move(changes)] {
    tree.ChangeEntries(changes);
  };
}

void HandleLookup(fuse_req_t request, fuse_ino_t parent, const char* name) {
  const InodePointer inode = FindChild(*GetInode(request, parent), name);
  inode ? ReplyEntry(request, inode) : ReplyError(request, ENOENT);
}

void HandleForget(fuse_req_t request, fuse_ino_t number, uint64_t lookup_count) {
  auto& references = GetDisk(request).references;
  references.at(number).lookup_count -= lookup_count;
  if (references.at(number).lookup_count == 0) references.erase(number);
  fuse_reply_none(request);
}

void HandleGetAttributes(fuse_req_t request, fuse_ino_t number, fuse_file_info*) {
  const struct stat attributes = GetAttributes(*GetInode(request, number));
  fuse_reply_attr(request, &attributes, /*attr_timeout=*/0);
}

void HandleSetAttributes(fuse_req_t request, fuse_ino_t number, struct stat* attributes, int fields,
                         fuse_file_info*) {
  Inode& inode = *GetInode(request, number);
  if (fields & FUSE_SET_ATTR_MODE) inode.mode = attributes->st_mode;
  if (fields & FUSE_SET_ATTR_SIZE) inode.data.Resize(attributes->st_size);
  if (fields & FUSE_SET_ATTR_MTIME) inode.modification_time = attributes->st_mtim;
  HandleGetAttributes(request, number, nullptr);
}

// The kernel has looked `name` up and holds the directory's lock, so the name is free.
void AddEntry(fuse_req_t request, fuse_ino_t parent, const char* name, const InodePointer& inode,
              std::optional<fuse_file_info> file) {
  const InodePointer directory = GetInode(request, parent);
  Submit(request, "create", GetChildPath(*directory, name),
         {.perform = BindChanges(request, {{directory, name, inode}}),
          .reply = [=] { ReplyEntry(request, inode, file ? &*file : nullptr); }});
}

void HandleCreate(fuse_req_t request, fuse_ino_t parent, const char* name, mode_t mode,
                  fuse_file_info* file) {
  file->direct_io = true;
  AddEntry(request, parent, name, GetDisk(request).tree.CreateInode(mode), *file);
}

void HandleMakeDirectory(fuse_req_t request, fuse_ino_t parent, const char* name, mode_t mode) {
  AddEntry(request, parent, name, GetDisk(request).tree.CreateInode(S_IFDIR | mode), std::nullopt);
}

void HandleLink(fuse_req_t request, fuse_ino_t number, fuse_ino_t parent, const char* name) {
  AddEntry(request, parent, name, GetInode(request, number), std::nullopt);
}

void HandleRemove(fuse_req_t request, fuse_ino_t parent, const char* name) {
  const InodePointer directory = GetInode(request, parent);
  const InodePointer inode = FindChild(*directory, name);
  if (!inode) return ReplyError(request, ENOENT);
  if (!inode->entries.empty()) return ReplyError(request, ENOTEMPTY);
  Submit(request, "remove", GetChildPath(*directory, name),
         {.perform = BindChanges(request, {{directory, name, nullptr}})});
}

void HandleRename(fuse_req_t request, fuse_ino_t parent, const char* name, fuse_ino_t new_parent,
                  const char* new_name, unsigned flags) {
  const InodePointer directory = GetInode(request, parent);
  const InodePointer new_directory = GetInode(request, new_parent);
  const InodePointer inode = FindChild(*directory, name);
  const InodePointer replaced = FindChild(*new_directory, new_name);
  const bool is_exchange = flags & RENAME_EXCHANGE;
  if (!inode) return ReplyError(request, ENOENT);
  if (!is_exchange && replaced && !replaced->entries.empty()) return ReplyError(request, ENOTEMPTY);
  Submit(request, "rename", GetChildPath(*new_directory, new_name),
         {.perform = BindChanges(request, {{directory, name, is_exchange ? replaced : nullptr},
                                           {new_directory, new_name, inode}})});
}

void HandleOpen(fuse_req_t request, fuse_ino_t number, fuse_file_info* file) {
  if (file->flags & O_TRUNC) GetInode(request, number)->data.Resize(0);
  file->direct_io = true;
  fuse_reply_open(request, file);
}

void HandleRead(fuse_req_t request, fuse_ino_t number, size_t size, off_t offset, fuse_file_info*) {
  const InodePointer inode = GetInode(request, number);
  if (std::cmp_less(offset, inode->unreadable_end) && offset + size > inode->unreadable_begin) {
    return ReplyError(request, EIO);
  }
  Submit(request, "read", inode->path, {.reply = [=] {
           const std::string bytes = inode->data.Read(offset, size);
           fuse_reply_buf(request, bytes.data(), bytes.size());
         }});
}

void SubmitSync(fuse_req_t request, const InodePointer& inode, absl::AnyInvocable<void()> reply) {
  Submit(request, "sync", inode->path,
         {.perform = [=] { inode->data.Sync(); },
          .reply = std::move(reply),
          .fail =
              [=](int error_number) {
                inode->data.FailSync();
                ReplyError(request, error_number);
              }});
}

void HandleWrite(fuse_req_t request, fuse_ino_t number, const char* buffer, size_t size,
                 off_t offset, fuse_file_info* file) {
  const InodePointer inode = GetInode(request, number);
  inode->unreadable_end = 0;
  const bool is_synchronous = file->flags & O_DSYNC;
  const auto reply = [=] { fuse_reply_write(request, size); };
  Submit(request, "write", inode->path,
         {.perform =
              [=, bytes = std::string(buffer, size)] {
                inode->data.Write(offset, bytes);
                clock_gettime(CLOCK_REALTIME, &inode->modification_time);
              },
          .reply = [=] { is_synchronous ? SubmitSync(request, inode, reply) : reply(); }});
}

void HandleSync(fuse_req_t request, fuse_ino_t number, int, fuse_file_info*) {
  SubmitSync(request, GetInode(request, number), /*reply=*/nullptr);
}

void HandleAllocate(fuse_req_t request, fuse_ino_t number, int mode, off_t offset, off_t size,
                    fuse_file_info*) {
  if (mode & ~FALLOC_FL_KEEP_SIZE) return ReplyError(request, EOPNOTSUPP);
  const InodePointer inode = GetInode(request, number);
  Submit(request, "allocate", inode->path, {.perform = [=] {
           const uint64_t end = offset + size;
           if (mode == 0 && end > inode->data.GetSize()) inode->data.Resize(end);
         }});
}

// An open directory handle is a copy of the entries, so that removals do not shift the offsets.
using DirectoryListing = std::vector<std::pair<std::string, InodePointer>>;

void HandleOpenDirectory(fuse_req_t request, fuse_ino_t number, fuse_file_info* file) {
  const DirectoryEntries& entries = GetInode(request, number)->entries;
  file->fh = reinterpret_cast<uint64_t>(new DirectoryListing(entries.begin(), entries.end()));
  fuse_reply_open(request, file);
}

void HandleReadDirectory(fuse_req_t request, fuse_ino_t, size_t size, off_t offset,
                         fuse_file_info* file) {
  const DirectoryListing& listing = *reinterpret_cast<DirectoryListing*>(file->fh);
  std::string buffer(size, '\0');
  size_t used_size = 0;
  for (; offset < std::ssize(listing); ++offset) {
    const auto& [name, inode] = listing[offset];
    const struct stat attributes = GetAttributes(*inode);
    const size_t entry_size = fuse_add_direntry(request, &buffer[used_size], size - used_size,
                                                name.c_str(), &attributes, offset + 1);
    if (used_size + entry_size > size) break;
    used_size += entry_size;
  }
  fuse_reply_buf(request, buffer.data(), used_size);
}

void HandleReleaseDirectory(fuse_req_t request, fuse_ino_t, fuse_file_info* file) {
  delete reinterpret_cast<DirectoryListing*>(file->fh);
  ReplyError(request, 0);
}

void HandleSyncDirectory(fuse_req_t request, fuse_ino_t number, int, fuse_file_info*) {
  const InodePointer directory = GetInode(request, number);
  Submit(
      request, "sync_directory", directory->path,
      {.perform = [&tree = GetDisk(request).tree, directory] { tree.SyncDirectory(*directory); }});
}

void HandleGetFileSystemStatistics(fuse_req_t request, fuse_ino_t) {
  struct statvfs statistics {};
  statistics.f_bsize = statistics.f_frsize = kBlockSizeBytes;
  statistics.f_bfree = statistics.f_bavail = GetDisk(request).free_size_bytes / kBlockSizeBytes;
  statistics.f_blocks = 2 * statistics.f_bfree;
  statistics.f_namemax = NAME_MAX;
  fuse_reply_statfs(request, &statistics);
}

}  // namespace

const fuse_lowlevel_ops& GetFuseOperations() {
  static constexpr fuse_lowlevel_ops kOperations{.lookup = HandleLookup,
                                                 .forget = HandleForget,
                                                 .getattr = HandleGetAttributes,
                                                 .setattr = HandleSetAttributes,
                                                 .mkdir = HandleMakeDirectory,
                                                 .unlink = HandleRemove,
                                                 .rmdir = HandleRemove,
                                                 .rename = HandleRename,
                                                 .link = HandleLink,
                                                 .open = HandleOpen,
                                                 .read = HandleRead,
                                                 .write = HandleWrite,
                                                 .fsync = HandleSync,
                                                 .opendir = HandleOpenDirectory,
                                                 .readdir = HandleReadDirectory,
                                                 .releasedir = HandleReleaseDirectory,
                                                 .fsyncdir = HandleSyncDirectory,
                                                 .statfs = HandleGetFileSystemStatistics,
                                                 .create = HandleCreate,
                                                 .fallocate = HandleAllocate};
  return kOperations;
}

}  // namespace tallydb::power_loss
